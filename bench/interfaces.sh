#!/usr/bin/env bash
# Prints the CPU time of a small call through each interface: that of three nodes of one core, and that of an SDK's client.
#
# Usage, in the repository's root, on 8 idle cores: bench/interfaces.sh KEELSON_BINARY [go] [typescript] [python]
# It needs jq. typescript needs "npm run build", and python a python3 with the SDK.
set -euo pipefail

binary=$1
shift
directory=$(mktemp -d)
taskset -c 3 "$binary" dev --json --base-port 0 --nodes 3 --racks 3 --managers 1 --workers 1 --partitions 48 --data-dir "$directory" >"$directory.ready" &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -r "$directory" "$directory.ready"' EXIT
until [[ -s $directory.ready ]]; do kill -0 "$cluster_pid" && sleep 0.1; done

list_nodes() { jq -r ".processes[] | select(.role == \"node\").$1" "$directory/cluster.json"; }
mapfile -t pids < <(list_nodes pid)
mapfile -t http_endpoints < <(list_nodes http_address)
for core in 0 1 2; do taskset -apc "$core" "${pids[core]}" >/dev/null; done

read_node_ticks() {
  local pid
  for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

# measure_command takes a label and a command whose last line is "COUNT calls".
measure_command() {
  local label=$1 start_ticks output
  shift
  start_ticks=$(read_node_ticks)
  output=$("$@")
  local last_line=${output##*$'\n'}
  printf '%s: nodes %d µs; %s\n' "$label" $((($(read_node_ticks) - start_ticks) * 1000000 / $(getconf CLK_TCK) / ${last_line% calls})) "${output//$'\n'/; }"
}

run_kv() {
  taskset -c 4-7 "$binary" bench -w kv --keys 5000 -c 128 -d 3s --json -e "$(list_nodes address | paste -sd,)" \
    --http-endpoints "$(list_nodes http_address | paste -sd,)" "$@" 2>/dev/null | jq -r '"\([.summary[]?.success_count] | add) calls"'
}

for client in "$@"; do
  case $client in
  go)
    run_kv --phases preload >/dev/null
    for protocol in native grpc http; do measure_command "$protocol" run_kv --phases run --protocol "$protocol"; done
    ;;
  typescript)
    for count in 1 64; do
      measure_command "TypeScript, $count callers" taskset -c 4 node sdk/typescript/dist/test/benchmark.js "$count" "${http_endpoints[0]}"
    done
    ;;
  python)
    for count in 1 16; do
      measure_command "Python, $count threads" taskset -c 4 python3 sdk/python/tests/benchmark.py "$count" "${http_endpoints[0]}"
    done
    ;;
  *) echo "client \"$client\" is unknown; expected go, typescript or python" >&2 && exit 2 ;;
  esac
done
