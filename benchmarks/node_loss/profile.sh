#!/bin/bash
# Runs a scenario on real processes and samples the gateways, nodes and load generators with perf during the repair.
# Leaves ROLE.perf and the report in OUTPUT_DIRECTORY, and prints each role's most frequent functions.
#
#   profile.sh TIERQ SCENARIO OUTPUT_DIRECTORY [LINE_COUNT [BENCH_OPTION...]]
set -euo pipefail

program=$1
scenario=$2
output_directory=$3
line_count=${4:-20}
roles=(gateway node load-generator)

mkdir -p "$output_directory"
log="$output_directory/bench.log"
: >"$log"
"$program" bench "$scenario" --out "$output_directory" "${@:5}" >"$log" 2>&1 &
bench_pid=$!
until grep -Eq ' ok/s.* [1-9][0-9]* slots moving' "$log"; do
  kill -0 "$bench_pid" 2>/dev/null || { echo "the run ended without a repair under load; see $log" >&2; exit 1; }
  sleep 0.2
done
for role in "${roles[@]}"; do
  pids=$(pgrep -d, -P "$bench_pid" -f "tierq $role ")
  perf record -q -g -F 499 -p "$pids" -o "$output_directory/$role.perf" -- sleep 3 &
done
wait
for role in "${roles[@]}"; do
  echo "$role"
  perf report -i "$output_directory/$role.perf" --no-children -g none --sort symbol --stdio 2>/dev/null |
    awk -v limit="$line_count" '/%/ && !/^#/ && count++ < limit { print $1, substr($3, 1, 60) }'
done
