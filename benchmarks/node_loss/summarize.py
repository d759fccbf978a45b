"""Prints one Markdown table row for each report.json in the arguments."""

import json
import sys
from pathlib import Path
from typing import Any, Optional

COLUMNS = ["Policy", "Requests/s", "p99 before", "p99", "p99.9", "Write p99", "Repair GB/s", "CPU us",
           "Gateway/node/client us", "Calls", "Packets", "Wake-ups", "Clients kept up", "Broken"]


def format_number(value: Optional[float], digit_count: int = 1) -> str:
    if value is None:
        return "-"
    return "inf" if value > 1e300 else f"{value:.{digit_count}f}"


def format_cpu_by_role(report: dict[str, Any]) -> str:
    request_count = report["requests_per_second"] * report["duration_s"]
    if "cpu_seconds" not in report or request_count == 0:
        return "-"
    return "/".join(f"{1e6 * report['cpu_seconds'][role] / request_count:.0f}"
                    for role in ("gateways", "nodes", "clients"))


def make_row(report: dict[str, Any]) -> list[str]:
    reads = report["stripe_read_ms"]
    clients = report["clients"]
    broken = [name for name, verdict in report["promises"].items() if verdict["status"] == "broken"]
    return [
        report["policy"],
        format_number(report["requests_per_second"], 0),
        format_number(reads["before_fault"]["p99"]),
        format_number(reads["during_repair"]["p99"]),
        format_number(reads["during_repair"]["p999"]),
        format_number(report["write_ms"]["during_repair"]["p99"]),
        format_number(report["repair"]["modeled_bytes_per_second"] / 1e9, 2),
        format_number(report["cpu_us_per_request"], 0),
        format_cpu_by_role(report),
        *(format_number(report[f"{name}_per_request"]) for name in ("calls", "packets", "wakeups")),
        f"{'yes' if clients['kept_up'] else 'NO'} ({clients['p99_lag_ms']:.2f} ms)",
        ", ".join(broken) or "none",
    ]


def main() -> None:
    rows = [make_row(json.loads(Path(path).read_text())) for path in sys.argv[1:]]
    for row in [COLUMNS, ["-"] * len(COLUMNS), *rows]:
        print(f"|{'|'.join(row)}|")


if __name__ == "__main__":
    main()
