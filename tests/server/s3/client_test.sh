#!/usr/bin/env bash
# Drives a real S3 client against a local cluster.
# Usage: client_test.sh TIERQ_PROGRAM aws|boto3|rclone|s3cmd|tenant http|https
# CLIENT_DIRECTORY selects the clients' installation (default: /usr/bin).
set -euo pipefail

tierq=$(realpath "$1")
client=$2
scheme=$3
script_directory=$(dirname "$(realpath "$0")")
client_directory=${CLIENT_DIRECTORY:-/usr/bin}
work_directory=$(mktemp -d)
cd "$work_directory"

clean_up() {
  local status=$?
  ((status == 0)) || tail -n 20 cluster/gateway-0/log >&2 || true
  "$tierq" cluster down --directory "$work_directory/cluster" >/dev/null || true
  rm -rf "$work_directory"
}
trap clean_up EXIT
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
set -o errtrace

# The clients must see neither the user's configuration nor a proxy.
unset "${!AWS_@}" "${!RCLONE_@}" http_proxy https_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY all_proxy
export HOME=$work_directory AWS_EC2_METADATA_DISABLED=true AWS_PAGER='' LC_ALL=C.UTF-8

start_cluster() {
  printf '[cluster]\ngateway_threads = 3\n' >cluster.toml
  if [[ $scheme == https ]]; then
    openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=tierq -addext subjectAltName=IP:127.0.0.1 \
      -keyout key.pem -out certificate.pem 2>/dev/null
    printf '[s3]\ntls_certificate_file = "certificate.pem"\ntls_key_file = "key.pem"\n' >>cluster.toml
    export CURL_CA_BUNDLE=$work_directory/certificate.pem
  fi
  "$tierq" cluster up --directory cluster --nodes 9 --gateways 1 --config cluster.toml >/dev/null
  # shellcheck source=/dev/null
  source cluster/env
  [[ $AWS_ENDPOINT_URL == "$scheme"://* ]]
}

run_aws() { "$client_directory/aws" --endpoint-url "$AWS_ENDPOINT_URL" "$@"; }

# Usage: expect_error TEXT COMMAND...
expect_error() {
  local output
  if output=$("${@:2}" 2>&1) || [[ $output != *"$1"* ]]; then
    echo "expected a failure with '$1', got: $output" >&2
    return 1
  fi
}

expect_equal() {
  [[ $1 == "$2" ]] || {
    echo "expected '$2', got '$1'" >&2
    return 1
  }
}

# Adds a tenant, exports its keys, and waits until the gateway knows them.
switch_to_new_tenant() {
  local tenant attempt
  tenant=$("$tierq" tenant add "$@" --json)
  AWS_ACCESS_KEY_ID=$(jq -r .access_key <<<"$tenant")
  AWS_SECRET_ACCESS_KEY=$(jq -r .secret_key <<<"$tenant")
  for ((attempt = 0; attempt < 20; ++attempt)); do
    if run_aws s3 ls >/dev/null 2>&1; then return; fi
  done
  return 1
}

# Empty, replicated, one stripe, several stripes and multipart, with names that need encoding.
create_files() {
  mkdir -p 'input/sub directory'
  : >input/empty
  head -c 4096 /dev/urandom >'input/sub directory/a+b&c=%41 ü<>.bin'
  head -c 524288 /dev/urandom >input/stripe
  head -c 4000000 /dev/urandom >input/stripes
  head -c 17000000 /dev/urandom >input/multipart
}

upload_repeatedly() {
  for _ in {1..20}; do run_aws s3api put-object --bucket bucket --key key --body input/stripe || return; done
}

test_aws() {
  run_aws s3 mb s3://bucket
  run_aws s3 cp --recursive --only-show-errors input s3://bucket/first
  run_aws s3 cp --recursive --only-show-errors s3://bucket/first s3://bucket/second
  run_aws s3 sync --only-show-errors s3://bucket/second output
  diff -r input output
  expect_equal "$(run_aws s3 sync --dryrun input s3://bucket/first)" ""
  expect_equal "$(run_aws s3 ls --recursive --page-size 3 s3://bucket | wc -l)" 10

  run_aws s3 cp --only-show-errors --metadata color=blue input/stripe s3://bucket/labelled
  expect_equal "$(run_aws s3api head-object --bucket bucket --key labelled --query Metadata.color --output text)" blue
  curl --silent --fail "$(run_aws s3 presign s3://bucket/labelled)" | cmp - input/stripe
  if [[ $scheme == https ]]; then check_checksum_trailers; else check_refusals; fi

  run_aws s3 rm --only-show-errors s3://bucket/labelled
  expect_error 404 run_aws s3 cp s3://bucket/labelled deleted
  run_aws s3 rb --force s3://bucket >/dev/null
  expect_equal "$(run_aws s3 ls)" ""
}

check_refusals() {
  expect_error NotImplemented run_aws s3 cp --sse AES256 input/empty s3://bucket/encrypted
  expect_error BucketNotEmpty run_aws s3 rb s3://bucket
  AWS_SECRET_ACCESS_KEY=wrong expect_error SignatureDoesNotMatch run_aws s3 ls

  (
    switch_to_new_tenant other
    expect_equal "$(run_aws s3 ls)" ""
    expect_error NoSuchBucket run_aws s3api get-object --bucket bucket --key labelled stolen
    run_aws s3 mb s3://bucket
    run_aws s3 cp --only-show-errors input/empty s3://bucket/labelled
  )
  run_aws s3 cp s3://bucket/labelled - | cmp - input/stripe

  (
    switch_to_new_tenant throttled
    run_aws s3 mb s3://bucket
    # At this limit a stripe takes minutes to pay for, and the burst allowance covers one stripe.
    "$tierq" tenant set throttled --limit 0.1units/s >/dev/null
    export AWS_MAX_ATTEMPTS=1
    expect_error SlowDown upload_repeatedly
  )
}

# Over TLS the checksum travels in the trailer of an aws-chunked body.
check_checksum_trailers() {
  for algorithm in CRC32 CRC32C SHA256; do
    run_aws s3api put-object --bucket bucket --key checked --body input/stripes --checksum-algorithm $algorithm
    run_aws s3api get-object --bucket bucket --key checked --checksum-mode ENABLED checked >response.json
    grep -q "Checksum$algorithm" response.json
    cmp checked input/stripes
  done
}

test_boto3() { "$client_directory/python3" -B "$script_directory/boto3_test.py"; }

test_tenant() { TIERQ=$tierq AWS=$client_directory/aws "$client_directory/python3" -B "$script_directory/tenant_test.py"; }

test_rclone() {
  printf '[store]\ntype = s3\nprovider = Other\nendpoint = %s\naccess_key_id = %s\nsecret_access_key = %s\n' \
    "$AWS_ENDPOINT_URL" "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" >rclone.conf
  if [[ $scheme == https ]]; then
    export RCLONE_CA_CERT=$AWS_CA_BUNDLE
    unset AWS_CA_BUNDLE # With it, rclone 1.60 fails before its first request.
  fi
  run_rclone() { "$client_directory/rclone" --config rclone.conf --retries 1 "$@"; }
  run_rclone sync --s3-upload-cutoff 10M input store:bucket/first
  run_rclone check input store:bucket/first
  touch -d 2020-01-01 input/stripe
  rm input/stripes
  run_rclone sync input store:bucket/first
  run_rclone move store:bucket/first store:bucket/second
  run_rclone sync store:bucket/second output
  diff -r input output
  expect_equal "$(date -r output/stripe +%F)" 2020-01-01
  run_rclone purge store:bucket
  expect_equal "$(run_rclone lsd store:)" ""
}

test_s3cmd() {
  local host=${AWS_ENDPOINT_URL#*://}
  printf '[default]\nhost_base = %s\nhost_bucket = %s\naccess_key = %s\nsecret_key = %s\n' \
    "$host" "$host" "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" >s3cmd.conf
  if [[ $scheme == https ]]; then
    printf 'ca_certs_file = %s\nsignurl_use_https = True\n' "$AWS_CA_BUNDLE" >>s3cmd.conf
  else
    echo 'use_https = False' >>s3cmd.conf
  fi
  run_s3cmd() { "$client_directory/s3cmd" --config s3cmd.conf "$@"; }
  run_s3cmd mb s3://bucket
  run_s3cmd sync input/ s3://bucket/first/
  run_s3cmd cp --recursive s3://bucket/first/ s3://bucket/second/
  run_s3cmd info s3://bucket/second/stripe
  mkdir output
  run_s3cmd sync s3://bucket/second/ output/
  diff -r input output
  curl --silent --fail "$(run_s3cmd signurl s3://bucket/first/stripe +600)" | cmp - input/stripe
  run_s3cmd rb --recursive s3://bucket
  expect_equal "$(run_s3cmd ls)" ""
}

create_files
start_cluster
"test_$client"
