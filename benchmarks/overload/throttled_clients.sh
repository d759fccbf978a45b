#!/usr/bin/env bash
# Runs the AWS CLI and curl against throttled tenants of a fresh local cluster, and then stops its gateway during two
# transfers. Prints what each case measured, and fails if a request does. Takes about two minutes.
# Usage: throttled_clients.sh TIERQ
set -euo pipefail

program=$(realpath "$1")
directory=$(mktemp -d)
cd "$directory"
run_tierq() { "$program" "$@" --directory "$directory/cluster"; }
trap 'run_tierq cluster down >/dev/null; rm -rf "$directory"' EXIT

run_curl() {
  local key=$1
  shift
  curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" "$AWS_ENDPOINT_URL/bucket/$key"
}

# The tenant gets the object "small" before its policy applies.
use_tenant() {
  local name=$1 keys
  shift
  keys=$(run_tierq tenant add "$name" --json)
  AWS_ACCESS_KEY_ID=$(jq -r .access_key <<<"$keys") AWS_SECRET_ACCESS_KEY=$(jq -r .secret_key <<<"$keys")
  run_curl "" --request PUT --retry 10 --retry-all-errors
  run_curl small --upload-file small
  run_tierq tenant set "$name" "$@" >/dev/null
  sleep 1
}

wait_for_jobs() {
  for pid in $(jobs -p); do wait "$pid"; done
}

copy_large_file() {
  use_tenant copier --limit 50
  SECONDS=0
  aws s3 cp --only-show-errors large s3://bucket/large
  echo "limit 50: aws s3 cp uploaded 100 MiB in $SECONDS s"
  SECONDS=0
  aws s3 cp --only-show-errors s3://bucket/large copy
  cmp large copy
  echo "limit 50: aws s3 cp downloaded it in $SECONDS s"
}

read_with_short_timeout() {
  use_tenant reader --limit 10
  SECONDS=0
  for _ in {1..20}; do
    while ((SECONDS < 20)); do
      if run_curl small --max-time 1 --output /dev/null; then echo >>successes; fi
    done &
  done
  wait_for_jobs
  echo "limit 10: 20 clients with a timeout of 1 s completed $(wc -l <successes) reads in $SECONDS s"
}

upload_slowly() {
  use_tenant uploader --reservation 6 --limit 12
  SECONDS=0
  for index in {1..8}; do run_curl "slow-$index" --limit-rate 32k --upload-file stripe & done
  while ((SECONDS < 42)); do
    run_curl small --output /dev/null --write-out '%{time_total}\n' >>latencies
    sleep 2
  done
  wait_for_jobs
  echo "limit 12: 8 uploads at 32 KiB/s took $SECONDS s, and a small read at most $(sort -n latencies | tail -1) s"
}

stop_gateway() {
  use_tenant drained --limit none
  run_curl large --upload-file large
  run_curl large --limit-rate 20M --output drained-copy &
  run_curl stripe --limit-rate 300k --upload-file stripe &
  sleep 2
  kill -TERM "$(run_tierq cluster list --json | jq '.[] | select(.role == "gateway").pid')"
  sleep 1
  local status=0
  run_curl small --output /dev/null || status=$?
  ((status == 7))  # curl could not connect.
  wait_for_jobs
  cmp large drained-copy
  echo "SIGTERM: a new connection was refused, and a download and an upload in progress finished"
}

head -c 4K /dev/urandom >small
head -c 1536K /dev/urandom >stripe
head -c 100M /dev/urandom >large
run_tierq cluster up --gateways 1 >/dev/null
# shellcheck source=/dev/null
source cluster/env
export AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
copy_large_file &
read_with_short_timeout &
upload_slowly &
wait_for_jobs
stop_gateway
