#!/bin/bash
# Reruns the simulated scenarios of the test suite and rewrites their list of expected failures.
# Usage: scripts/update-expected-failures.sh [--allow-growth] [CTEST_OPTION...]
# Prints each entry that is new, worse, better or fixed. The list may only shrink; --allow-growth is for a stricter checker
# or a new case.
set -euo pipefail
cd "$(dirname "$0")/.."

allow_growth=false
if [[ ${1:-} == --allow-growth ]]; then
  allow_growth=true
  shift
fi
list=tests/scheduling/expected_failures/list.txt
log=$(mktemp)
trap 'rm -f "$log"' EXIT

cmake --build build --target qos_campaign qos_scenario_test scale_test
exit_code=0
TIERQ_FAILURE_LOG=$log ctest --test-dir build -L '^(qos_campaign|qos_scenario|scale)$' -j "$(nproc)" \
  --output-on-failure "$@" || exit_code=$?
LC_ALL=C sort --version-sort --unique --output "$log" "$log"
awk '{ key = $1 " " $2 }
  FILENAME == ARGV[1] { listed[key] = $3; next }
  !(key in listed) { print "NEW    " key ": " $3; next }
  $3 != listed[key] { print ($3 < listed[key] ? "WORSE  " : "better ") key ": " listed[key] " -> " $3 }
  { delete listed[key] }
  END { for (key in listed) print "fixed  " key ": " listed[key] }' "$list" "$log" | LC_ALL=C sort
if ! $allow_growth && (($(wc -l <"$log") > $(wc -l <"$list"))); then
  echo "$list would grow from $(wc -l <"$list") to $(wc -l <"$log") lines, and is unchanged" >&2
  exit 1
fi
cat "$log" >"$list"
exit "$exit_code"
