#!/usr/bin/env bash
# Puts COUNT objects of 4 KiB, overwrites each twice, and prints what the nodes wrote and keep, as multiples of the bytes
# put and of the live bytes. Data goes to TMPDIR, which must be on a block device.
# Usage: amplification.sh S3_BENCHMARK_PROGRAM TIERQ [COUNT [BENCHMARK_OPTION...]]
set -euo pipefail

benchmark=${1:?usage: amplification.sh S3_BENCHMARK_PROGRAM TIERQ [COUNT [BENCHMARK_OPTION...]]}
program=$2
count=${3:-50000}
work_directory=$(mktemp -d)
cluster=$work_directory/cluster
trap '"$program" cluster down --directory "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT
printf '[disk]\nsimulate = false\n' >"$work_directory/cluster.toml"
"$program" cluster up --directory "$cluster" --config "$work_directory/cluster.toml" --nodes 12 --gateways 1 >/dev/null
# shellcheck source=/dev/null
source "$cluster/env"
"$benchmark" "${AWS_ENDPOINT_URL#http://}" --count "$count" --overwrite 2 --seconds 600 --settle 0 "${@:4}"
sleep 70 # Longer than the default collection_delay.

written=0
for pid in $("$program" cluster list --directory "$cluster" --json | jq '.. | .pid? // empty'); do
  if grep -qz '^node$' "/proc/$pid/cmdline"; then ((written += $(awk '/^write_bytes/ { print $2 }' "/proc/$pid/io"))); fi
done
used=$(du --total --block-size 1 "$cluster"/node-* | tail -1 | cut -f1)
awk -v written="$written" -v used="$used" -v live=$((count * 4096)) \
  'BEGIN { printf "written %.1fx, space %.1fx\n", written / (3 * live), used / live }'
