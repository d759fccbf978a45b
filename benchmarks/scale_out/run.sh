#!/usr/bin/env bash
# Runs one machine's part of the scale-out benchmark (results: journal/480-promises-on-separate-machines.md).
#
# Usage: run.sh storage INDEX DIRECTORY   starts the nodes of the INDEXth of STORAGE_HOSTS
#        run.sh gateway INDEX DIRECTORY   starts the gateways of the INDEXth of GATEWAY_HOSTS
#        run.sh control INDEX DIRECTORY   starts etcd and a controller on the INDEXth of CONTROL_HOSTS
#        run.sh client INDEX DIRECTORY    starts the load generators of the INDEXth of CLIENT_HOSTS
#        run.sh load KIND DIRECTORY       runs the load KIND (peak, full, saturate, huvela, or a scenario without events)
#                                        and writes DIRECTORY/report; further arguments go to `tierq load`
#
# Every machine needs the same environment, and tierq and etcd on its PATH:
#   STORAGE_HOSTS, GATEWAY_HOSTS, CONTROL_HOSTS, CLIENT_HOSTS   host names, separated by spaces; a host may have several roles
#   SECRET_FILE, TOKEN_FILE        the absolute paths of the cluster secret and the admin token
#   NODES_PER_MACHINE (1), GATEWAYS_PER_MACHINE (1), CLIENTS_PER_MACHINE (2), DISKS_PER_NODE (12)
#   DISK_SLOWDOWN (1)              of the reference disk; DISK_BANDWIDTH, such as 200MB/s, overrides its bandwidth
#   POLICY (tierq), ENCRYPTION (remote)
#   DURATION (40s)                 of the measured load
#   BATCH_INTERVAL                 of nodes and gateways; optional
#   DATA_DIRECTORY (DIRECTORY)     where nodes and etcd keep their data
# Nothing but the processes' own protocol is encrypted, so use a private network.
# DIRECTORY gets the config files and logs. The processes' ids are appended to DIRECTORY/pids.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 storage|gateway|control|client INDEX DIRECTORY, or $0 load KIND DIRECTORY" >&2
  exit 2
fi
read -ra storage_hosts <<<"${STORAGE_HOSTS:?}"
read -ra gateway_hosts <<<"${GATEWAY_HOSTS:?}"
read -ra control_hosts <<<"${CONTROL_HOSTS:?}"
read -ra client_hosts <<<"${CLIENT_HOSTS:?}"
gateways_per_machine=${GATEWAYS_PER_MACHINE:-1}
nodes_per_machine=${NODES_PER_MACHINE:-1}
clients_per_machine=${CLIENTS_PER_MACHINE:-2}
node_count=$((${#storage_hosts[@]} * nodes_per_machine))
disks_per_node=${DISKS_PER_NODE:-12}
slowdown=${DISK_SLOWDOWN:-1}
directory=$(realpath -m "$3")
data_directory=${DATA_DIRECTORY:-$directory}
mkdir -p "$directory" "$data_directory"
ulimit -n "$(ulimit -Hn)"

# format_addresses FIRST_PORT PORT_COUNT HOST...: the elements of a TOML array.
format_addresses() {
  local offset
  for ((offset = 0; offset < $2; ++offset)); do printf "\"%s:$(($1 + offset))\", " "${@:3}"; done
}

# start_process NAME COMMAND...
start_process() {
  "${@:2}" >"$directory/$1.log" 2>&1 &
  echo $! >>"$directory/pids"
}

# start_role ROLE NAME LINE...
start_role() {
  printf '%s\n' "secret_file = \"${SECRET_FILE:?}\"" "test_mode = true" "encryption = \"${ENCRYPTION:-remote}\"" \
    "${@:3}" >"$directory/$2.toml"
  start_process "$2" tierq "$1" --config "$directory/$2.toml"
}

controllers="controllers = [$(format_addresses 7000 1 "${control_hosts[@]}")]"
batching=${BATCH_INTERVAL:+"batch_interval = \"$BATCH_INTERVAL\""}
policy="policy = \"${POLICY:-tierq}\""
disk="disk = { io_time = \"$((500 * slowdown))us\", bandwidth = \"${DISK_BANDWIDTH:-$((200000000 / slowdown))B/s}\" }"

start_storage() {
  local host=${storage_hosts[$1]} offset id
  for ((offset = 0; offset < nodes_per_machine; ++offset)); do
    id=$(($1 * nodes_per_machine + offset))
    start_role node "node-$id" "id = $id" "listen = \"$host:$((7100 + offset))\"" "rack = \"$host\"" \
      "monitoring.listen = \"$host:$((7200 + offset))\"" \
      "data_directory = \"$data_directory/node-$id\"" "disks_per_node = $disks_per_node" \
      "$controllers" "$batching" "$policy" "$disk"
  done
}

# Only a gateway's first thread serves the native protocol.
start_gateway() {
  local host=${gateway_hosts[$1]} offset
  for ((offset = 0; offset < gateways_per_machine; ++offset)); do
    start_role gateway "gateway-$offset" "listen = \"$host:$((7400 + offset))\"" "threads = 1" "$controllers" \
      "$batching" "$policy" "s3 = { listen = \"$host:$((9000 + offset))\", allow_plaintext = true }" \
      "monitoring.listen = \"$host:$((7500 + offset))\""
  done
}

start_control() {
  local host=${control_hosts[$1]} members="" member
  for member in "${control_hosts[@]}"; do members+="$member=http://$member:2380,"; done
  start_process etcd etcd --name "$host" --data-dir "$data_directory/etcd" --initial-cluster "${members%,}" \
    --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$host:2379" \
    --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$host:2380"
  start_role controller controller "admin_token_file = \"${TOKEN_FILE:?}\"" \
    "listen = \"$host:7000\"" "etcd = [$(format_addresses 2379 1 "${control_hosts[@]}")]" \
    "monitoring = { listen = \"$host:7003\", allow_plaintext = true }" "etcd_allow_plaintext = true" \
    "initial_nodes = $node_count" 'out_timeout = "2s"' "$disk"
}

start_clients() {
  local host=${client_hosts[$1]} offset
  for ((offset = 0; offset < clients_per_machine; ++offset)); do
    start_process "client-$offset" tierq load-generator --listen "$host:$((7300 + offset))" --secret-file "$SECRET_FILE"
  done
}

# print_tier NAME RESERVATION LIMIT WEIGHT LOAD [KEYS_PER_NODE]: the tenants and keys grow with the cluster. With
# KEYS_PER_NODE, the tenants are those of scenarios/huvela.toml, and each uses all gateways.
print_tier() {
  cat <<EOF
[[tenants]]
name = "$1"
tier = "$1"
reservation = "$2"
limit = "$3"
weight = $4
load = "$5"
EOF
  if (($# > 5)); then
    printf '%s\n' "count = $((node_count * 5 / 3))" "tenant_skew = 1.0" "keys = $(($6 * node_count))"
  else
    local scale=$((${#storage_hosts[@]} * disks_per_node))
    printf '%s\n' "count = $((5 * scale / 12))" "tenant_skew = 0.5" "keys = $((2000 * scale / 12))" "gateways = 4"
  fi
}

# `peak` is the load of scenarios/node-loss.toml. `full` is an open loop at the disks' capacity. `saturate` is a closed
# loop that asks for as much as the cluster can serve at a latency of 100 I/O times. `huvela` is the load of the
# runs on 600 nodes.
print_scenario() {
  local data="cold_per_node = \"$((30000 / slowdown))MB\""
  [[ $1 != huvela ]] || data="cold_per_node = \"$((1000 * node_count / slowdown))MB\", max_cold_objects = 450000"
  if [[ $1 == *.toml ]]; then
    cat "$1"
    return
  fi
  cat <<EOF
name = "scale-out-$1"
duration = "${DURATION:-40s}"
$disk
cluster = { nodes = $node_count, disks_per_node = $disks_per_node, out_timeout = "2s" }
data = { $data, size_scale = 256 }
EOF
  case $1 in
    peak)
      print_tier gold 30% 50% 4 28%
      print_tier silver 18% 40% 2 21%
      print_tier bronze 5% 30% 1 14%
      ;;
    huvela)
      print_tier gold 30% 50% 4 28% 225
      print_tier silver 18% 40% 2 21% 175
      print_tier bronze 5% 30% 1 14% 100
      ;;
    full) print_tier silver 0% none 1 100% ;;
    saturate) print_tier silver 0% none 1 saturate ;;
    *)
      echo "unknown load \"$1\"; expected peak, full, saturate, huvela or a .toml file" >&2
      exit 2
      ;;
  esac
}

run_load() {
  print_scenario "$1" >"$directory/scenario.toml"
  printf '%s\n' 'scenario = "scenario.toml"' "secret_file = \"${SECRET_FILE:?}\"" "$controllers" \
    "admin_token_file = \"${TOKEN_FILE:?}\"" \
    "clients = [$(format_addresses 7300 "$clients_per_machine" "${client_hosts[@]}")]" \
    "gateways = [$(format_addresses 7400 "$gateways_per_machine" "${gateway_hosts[@]}")]" \
    "s3_gateways = [$(format_addresses 9000 "$gateways_per_machine" "${gateway_hosts[@]}")]" >"$directory/load.toml"
  tierq load --config "$directory/load.toml" --out "$directory/report" "${@:2}"
}

case $1 in
  storage) start_storage "$2" ;;
  gateway) start_gateway "$2" ;;
  control) start_control "$2" ;;
  client) start_clients "$2" ;;
  load) run_load "$2" "${@:4}" ;;
  *)
    echo "unknown role \"$1\"; expected storage, gateway, control, client or load" >&2
    exit 2
    ;;
esac
