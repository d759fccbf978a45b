#!/usr/bin/env bash
# Uses tierq from outside its source and build directories, without installing anything on the machine.
# Usage: packaging_test.sh SOURCE_DIRECTORY BUILD_DIRECTORY packages|installed_library|fetched_library
set -euo pipefail -o errtrace

source_directory=$(realpath "$1")
build_directory=$(realpath "$2")
work_directory=$(mktemp -d)
cd "$work_directory"
tierq=$work_directory/root/usr/bin/tierq

clean_up() {
  [[ ! -d cluster ]] || "$tierq" cluster down --directory cluster >/dev/null || true
  rm -rf "$work_directory"
}
trap clean_up EXIT
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR

# The store does not compile with GCC, so this also shows that only the library is needed.
export CXX=g++ CMAKE_GENERATOR=Ninja CMAKE_BUILD_PARALLEL_LEVEL=2

# Usage: run_example EXAMPLE_DIRECTORY CMAKE_OPTION...
run_example() {
  cmake -B example -S "$@"
  cmake --build example
  example/qos_example | tee output
  awk '/saturated/ { floor = $NF + 0 } /idle/ { idle = $NF + 0 } END { exit !(floor >= 15 && floor < 20 && idle > 99) }' \
    output
}

check_units() {
  mkdir units
  for role in controller node gateway; do
    sed "s|=/usr/bin/tierq|=$tierq|" "root/usr/lib/systemd/system/tierq-$role.service" >"units/tierq-$role.service"
  done
  # An unknown key is only a warning.
  systemd-analyze verify --man=no units/* 2>units.log
  if grep tierq- units.log; then return 1; fi
  [[ $(grep -lx StartLimitIntervalSec=0 units/* | wc -l) == 3 ]]
}

check_example_configs() {
  cp -r root/usr/share/tierq/examples config
  for name in secret admin-token monitoring-token; do "$tierq" secret generate "config/$name"; done
  mkdir config/etcd
  openssl req -x509 -newkey ed25519 -noenc -subj /CN=test -keyout config/host.key -out config/host.pem
  cp config/host.{key,pem} config/etcd
  cp config/host.pem config/etcd/ca.pem
  for kind in controller node gateway cluster; do "$tierq" config check $kind config/$kind.toml; done
}

test_packages() {
  cpack --config "$build_directory/CPackConfig.cmake" -B packages
  for package in packages/*.deb; do dpkg-deb --extract "$package" root; done
  [[ $(dpkg-deb --field packages/tierq_*.deb Depends) == *libisal*libsnappy* ]]
  [[ $("$tierq" --version) == "tierq $(dpkg-deb --field packages/tierq_*.deb Version)" ]]
  check_units
  check_example_configs

  "$tierq" cluster up --directory cluster --config config/cluster.toml
  "$tierq" tenant add web --directory cluster >/dev/null
  "$tierq" status --directory cluster
  "$tierq" cluster down --directory cluster
  "$tierq" bench root/usr/share/tierq/scenarios/smoke.toml --out report --data-directory "$work_directory" --no-pin-cpus
  [[ -s report/report.html ]]

  run_example root/usr/share/doc/libtierq-qos-dev/example -DCMAKE_PREFIX_PATH="$work_directory/root/usr"
}

test_installed_library() {
  cmake -S "$source_directory" -B library -DTIERQ_QOS_ONLY=ON
  cmake --build library
  cmake --install library --prefix prefix
  run_example "$source_directory/examples/qos" -DCMAKE_PREFIX_PATH="$work_directory/prefix"
}

test_fetched_library() {
  # A repository of the working tree, which may have uncommitted changes or no history.
  export GIT_CONFIG_GLOBAL=/dev/null
  git init --quiet --initial-branch main repository
  cp -r "$source_directory"/{CMakeLists.txt,cmake,include,src} repository
  git -C repository add .
  git -C repository -c user.name=test -c user.email=test@example.invalid commit --quiet --message snapshot
  run_example "$source_directory/examples/qos" -DTIERQ_GIT_URL="file://$work_directory/repository"
  if grep -Ei '^(absl|boost|fmt|isal|openssl|rocksdb)' example/CMakeCache.txt; then return 1; fi
}

"test_$3"
