#!/bin/bash
# Reruns the simulated scenarios of the test suite and rewrites their list of expected failures.
# Usage: scripts/update-expected-failures.sh [CTEST_OPTION...]
# Prints each entry that is new, worse, better or fixed. If one is new or worse, fails and leaves the list unchanged.
set -euo pipefail
cd "$(dirname "$0")/.."

list=tests/scheduling/expected_failures/list.txt
log=$(mktemp)
trap 'rm -f "$log"' EXIT

cmake --build build --target qos_campaign qos_scenario_test scale_test
exit_code=0
TIERQ_FAILURE_LOG=$log ctest --test-dir build -L '^(qos_campaign|qos_scenario|scale)$' -j "$(nproc)" \
  --output-on-failure "$@" || exit_code=$?
LC_ALL=C sort --version-sort --unique --output "$log" "$log"
changes=$(awk '{ key = $1 " " $2 }
  FILENAME == ARGV[1] { listed[key] = $3; next }
  !(key in listed) { print "NEW    " key ": " $3; next }
  $3 != listed[key] { print ($3 < listed[key] ? "WORSE  " : "better ") key ": " listed[key] " -> " $3 }
  { delete listed[key] }
  END { for (key in listed) print "fixed  " key ": " listed[key] }' "$list" "$log" | LC_ALL=C sort)
echo "$changes"
if grep -Eq '^(NEW|WORSE) ' <<<"$changes"; then
  echo "$list is unchanged: the entries marked NEW or WORSE are regressions" >&2
  exit 1
fi
cat "$log" >"$list"
exit "$exit_code"
