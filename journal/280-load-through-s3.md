# Load through S3

The headline ran on the native protocol with 1/256 of the bytes, which hides HTTP, signatures, hashes and copies.

- One client serves both runtimes, over TCP or over numbered simulator frames. One call per exchange was rejected: it
  loses the timing of stripes and bounds objects by the frame size.
- Bodies are verified piece by piece in one shared buffer. Payload words became an arithmetic sequence, which can be
  generated from any offset.
- HTTP carries no deadline, so `answered` could not hold for a short timeout. Clients send `x-tierq-timeout-ms`.
- HTTP acknowledges no stripes. Spreading an upload evenly over its duration can break `limit` falsely, so the gateway
  reports the stripes' times. For such uploads the checker trusts the gateway's clock.

Real processes on a shared machine, 3,100 requests/s at size scale 1: the generator took 125 µs per request. Its cost at
35,000 requests/s is not measured. Two attempts at `node-loss-s3.toml` ran on a host that withheld half or more of the CPU
time, and did not finish the preload in 90 s.
