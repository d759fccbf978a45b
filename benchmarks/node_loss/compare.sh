#!/bin/bash
# Runs a scenario with each policy in turn, several times over, and prints one row for each run.
#
#   compare.sh TIERQ SCENARIO OUTPUT_DIRECTORY [ROUND_COUNT [POLICY...]]
set -euo pipefail

program=$1
scenario=$2
output_directory=$3
round_count=${4:-3}
policies=("${@:5}")
((${#policies[@]} > 0)) || policies=(tierq dmclock-select dmclock)

reports=()
for ((round = 1; round <= round_count; ++round)); do
  for policy in "${policies[@]}"; do
    directory="$output_directory/$round-${policy//[^[:alnum:]]/-}"
    # Exit code 1 is a broken promise, which the table shows.
    "$program" bench "$scenario" --policy "$policy" --out "$directory" >/dev/null || (($? == 1))
    reports+=("$directory/report.json")
  done
done
python3 "$(dirname "$0")/summarize.py" "${reports[@]}"
