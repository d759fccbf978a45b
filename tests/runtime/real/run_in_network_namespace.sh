#!/bin/bash
# Runs a command in a network namespace of its own, in which all of 192.0.2.0/24 is local. Exits with 77 if the machine
# cannot create one.
set -euo pipefail
unshare --map-root-user --net ip link set lo up || exit 77
exec unshare --map-root-user --net \
  bash -c 'ip link set lo up && ip address add 192.0.2.1/24 dev lo && exec "$@"' bash "$@"
