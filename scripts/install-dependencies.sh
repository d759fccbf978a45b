#!/usr/bin/env bash
# Installs the missing Debian 12 packages of the given groups.
# Usage: scripts/install-dependencies.sh [build] [package] [test] [known-issues] [lint]    (default: all)
set -euo pipefail

# For building and running the program.
build_packages=(
  clang-19
  cmake
  etcd-client
  etcd-server
  libabsl-dev
  libbenchmark-dev
  libboost1.81-dev
  libcli11-dev
  libfmt-dev
  libgmock-dev
  libgtest-dev
  libisal-dev
  libmimalloc-dev
  libpugixml-dev
  librapidcheck-dev
  librocksdb-dev
  libspdlog-dev
  libssl-dev
  libtbb-dev
  libtomlplusplus-dev
  libzstd-dev
  lld-19
  make
  ninja-build
  nlohmann-json3-dev
  pkg-config
  prometheus-cpp-dev
)

# A faster AES-GCM, which exists for this architecture only.
if [[ $(uname -m) == x86_64 ]]; then build_packages+=(libipsec-mb-dev); fi

package_packages=(
  dpkg-dev
  file
)

# For the tests, the sanitizers and the models.
test_packages=(
  awscli
  chromium
  chromium-driver
  curl
  fonts-dejavu-core
  g++
  gcc
  git
  iproute2
  jq
  libclang-rt-19-dev
  llvm-19
  openssl
  prometheus
  python3-boto3
  python3-selenium
  rclone
  s3cmd
  spin
  systemd
)

known_issues_packages=(
  awscli
  e2fsprogs
  iproute2
  mount
  nftables
  openssl
  python3-botocore
  rocksdb-tools
  xfsprogs
)

lint_packages=(
  clang-format-19
  clang-tidy-19
  flake8
  libclang-19-dev
  llvm-19-dev
  mypy
  python3-markdown-it
  shellcheck
)

(($# > 0)) || set -- build test known-issues lint
packages=()
for group in "$@"; do
  case $group in
    build) packages+=("${build_packages[@]}") ;;
    package) packages+=("${package_packages[@]}") ;;
    test) packages+=("${package_packages[@]}" "${test_packages[@]}") ;;
    known-issues) packages+=("${known_issues_packages[@]}") ;;
    lint) packages+=("${lint_packages[@]}") ;;
    *)
      echo "$0: unknown group '$group': expected build, package, test, known-issues or lint" >&2
      exit 2
      ;;
  esac
done

if ! command -v apt-get >/dev/null; then
  echo "$0: apt-get not found; assuming that equivalents of these packages are installed: ${packages[*]}" >&2
  exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

echo "Installing ${missing_packages[*]}"
run_as_root apt-get update -qq
run_as_root env DEBIAN_FRONTEND=noninteractive \
  apt-get install -qq --yes --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing_packages[@]}"

# These packages start system-wide services, which tierq does not use: a local cluster runs its own etcd members, and the
# tests need only promtool.
for package in etcd-server prometheus; do
  if [[ " ${missing_packages[*]} " == *" $package "* && -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now "${package%-server}.service"
  fi
done
