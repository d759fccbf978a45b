# systemd keeps restarting a role

The second independent check of 0.5.0's operator's tools assigned a gateway's listen address 10 s after its unit had started. systemd gave up after five
restarts, because the units restart every second and had the default start limit. They now set `StartLimitIntervalSec=0`. A longer `RestartSec` would
have delayed every restart. An invalid config file still ends the restarts, by its exit code.

`tests/packaging/packaging_test.sh` requires the key in all three units. The check's script was not run again.
