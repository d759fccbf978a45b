#!/usr/bin/env bash
# Runs s3_benchmark against several servers in turn, three times. Each server has a 6+3 code, listens on loopback, and
# is started afresh for each run. Data goes to TMPDIR.
# Usage: compare.sh S3_BENCHMARK_PROGRAM SERVER_PROGRAM... [-- BENCHMARK_OPTION...]
# A SERVER_PROGRAM is a build of tierq or, if its file name starts with "minio", of MinIO.
# SIZES lists the object sizes, RUN_COUNT replaces the three, NODE_COUNT tierq's nine, and MINIO_PORT 11000.
# GATEWAY_THREADS replaces the default, which is half of the cores.
# With MINIO_CLUSTER_HOST, a private address of this machine, MinIO also runs as nine processes that listen there. Inside
# a container, MinIO refuses a loopback address for that.
set -euo pipefail

benchmark=${1:?usage: compare.sh S3_BENCHMARK_PROGRAM SERVER_PROGRAM... [-- BENCHMARK_OPTION...]}
shift
servers=()
while (($# > 0)) && [[ $1 != -- ]]; do
  servers+=("$1")
  shift
done
benchmark_options=("${@:2}")

# Both functions set `address`, `pids` and the keys, and register their clean-up.
start_tierq() {
  printf '[disk]\nsimulate = false\n[cluster]\n%s\n' "${GATEWAY_THREADS:+gateway_threads = $GATEWAY_THREADS}" \
    >"$work_directory/cluster.toml"
  trap '"$server" cluster down --directory "$work_directory/cluster" >/dev/null; rm -rf "$work_directory"' EXIT
  "$server" cluster up --directory "$work_directory/cluster" --config "$work_directory/cluster.toml" \
    --nodes "${NODE_COUNT:-9}" --gateways 1 >/dev/null
  # shellcheck source=/dev/null
  source "$work_directory/cluster/env"
  address=${AWS_ENDPOINT_URL#http://}
  mapfile -t pids < <("$server" cluster list --directory "$work_directory/cluster" --json | jq '.. | .pid? // empty')
}

# start_minio PROCESS_COUNT: one process for all nine drives spares MinIO the network, but does not survive a crash.
start_minio() {
  local host=127.0.0.1 port=${MINIO_PORT:-11000} drives=("$work_directory/drive-{1...9}") index
  if (($1 > 1)); then
    host=$MINIO_CLUSTER_HOST
    for index in {0..8}; do drives[index]=http://$host:$((port + index))$work_directory/drive-$index; done
  fi
  address=$host:$port
  AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=$(openssl rand -hex 16)
  export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
  pids=()
  trap 'kill "${pids[@]}"; wait; rm -rf "$work_directory"' EXIT
  for ((index = 0; index < $1; ++index)); do
    # MINIO_CI_CD lets the drives share a file system.
    HOME=$work_directory MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
      MINIO_STORAGE_CLASS_STANDARD=EC:3 MINIO_CI_CD=on MINIO_UPDATE=off MINIO_BROWSER=off \
      "$server" server --quiet --address "$host:$((port + index))" "${drives[@]}" >>"$work_directory/log" 2>&1 &
    pids+=($!)
  done
  for ((index = 0; index < $1; ++index)); do
    curl --silent --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors \
      "http://$host:$((port + index))/minio/health/cluster" || {
      cat "$work_directory/log" >&2
      return 1
    }
  done
}

# measure_server LABEL START_COMMAND...
measure_server() (
  work_directory=$(mktemp -d)
  "${@:2}"
  pid_list=$(IFS=,; echo "${pids[*]}")
  # The warm-up opens the connections between the server's processes.
  "$benchmark" "$address" --seconds 0.5 --settle 0 >/dev/null
  for size in ${SIZES:-4KiB 512KiB}; do
    "$benchmark" "$address" --label "$1" --pids "$pid_list" --size "$size" "${benchmark_options[@]}"
  done
)

for ((run = 0; run < ${RUN_COUNT:-3}; ++run)); do
  for server in "${servers[@]}"; do
    name=${server##*/}
    if [[ $name == minio* ]]; then
      measure_server "$name" start_minio 1
      if [[ -n ${MINIO_CLUSTER_HOST:-} ]]; then measure_server "$name-9" start_minio 9; fi
    else
      measure_server "$name" start_tierq
    fi
  done
done
