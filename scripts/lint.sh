#!/usr/bin/env bash
# Checks formatting, clang-tidy, shellcheck, flake8, mypy and Markdown links. Requires a configured build directory.
# Usage: scripts/lint.sh [JOB_COUNT]
set -euo pipefail
cd "$(dirname "$0")/.."

job_count=${1:-$(scripts/count-jobs.sh)}

find_files() {
  find . \( -name .git -o -name .cache -o -path './build*' \) -prune -o -type f \( "$@" \) -print0
}

status=0
find_files -name '*.h' -o -name '*.cpp' | xargs -0 clang-format-19 --dry-run --Werror || status=1
find_files -name '*.sh' -o -path ./.ci/run -o -path './packaging/debian/*' | xargs -0 shellcheck || status=1
find_files -name '*.py' | xargs -0 flake8 || status=1
find_files -name '*.py' ! -path './tests/*' | xargs -0 mypy --strict --cache-dir build/mypy || status=1
find_files -name '*.md' | xargs -0 scripts/check-links.py || status=1

plugin=$PWD/build/skip_system_headers.so
clang++-19 -std=c++20 -Wall -Wextra -Werror -shared -fPIC -isystem "$(llvm-config-19 --includedir)" \
  scripts/skip_system_headers.cpp -o "$plugin"
run-clang-tidy-19 -quiet -p build -j "$job_count" -load "$plugin" -checks=tierq-skip-system-headers \
  >build/clang-tidy.log 2>&1 || {
  grep -Ev '^(\[ *[0-9]+/[0-9]+\]|[0-9]+ warnings? generated|$)' build/clang-tidy.log >&2
  status=1
}
exit "$status"
