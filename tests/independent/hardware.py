"""The modeled disks of a cluster, and the prices that docs/promises.md derives from them."""

from dataclasses import dataclass

STRIPE_SIZE = 1536 * 1024


@dataclass
class Hardware:
    io_seconds: float = 0.0005
    bytes_per_second: float = 200e6
    node_count: int = 12
    disks_per_node: int = 4
    is_cpu_bound: bool = False  # The load saturates the cluster's cores, and so cannot saturate its disks.

    def compute_io_seconds(self, size):
        return self.io_seconds + size / self.bytes_per_second

    def compute_io_price(self, size):
        return self.compute_io_seconds(size) / self.compute_io_seconds(4096)

    def compute_stripe_write_price(self):
        return 9 * self.compute_io_price(STRIPE_SIZE / 6)

    def compute_capacity(self, down_node_count=0):
        return (self.node_count - down_node_count) * self.disks_per_node / self.compute_io_seconds(4096)

    def compute_price(self, request):
        """Exact for objects of at most one stripe, which is all that tenants with a reservation or limit send."""
        if request.operation not in ("get", "put") or request.outcome == "not_found":
            return 1.0
        if request.size <= 64 * 1024:
            return (4 if request.is_write else 1) * self.compute_io_price(request.size)
        return (9 if request.is_write else 6) * self.compute_io_price(request.size / 6)
