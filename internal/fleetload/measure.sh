#!/bin/bash
# Measures the control plane under load. It needs roadside, curl and jq on PATH, and a new, empty
# working folder. docs/performance/control-plane.md has the results.
#
#   measure.sh all SCENARIO    three origin nodes and an agent for each access point, on this machine
#   measure.sh elections       kill the leader of an empty origin 16 times, and time each successor
#
# On separate machines, start the origin nodes yourself, set ROADSIDE_ORIGIN and ROADSIDE_CREDENTIAL,
# and run the other functions below one by one.
set -euo pipefail
export ROADSIDE_CREDENTIAL=${ROADSIDE_CREDENTIAL:-keys/operator.pem}
per_process=4000 # an agent may hold a file descriptor for each origin node

nodes() { tr , ' ' <<<"$ROADSIDE_ORIGIN"; }
# call NODE PATH [CURL OPTIONS]
call() {
	curl -sf --cacert "$ROADSIDE_CREDENTIAL" --cert "$ROADSIDE_CREDENTIAL" --connect-to "::$1" "${@:3}" "https://origin.roadside.internal$2"
}
status() { roadside status --json --brief "$@"; }
metric() { call "$1" /metrics | awk -v name="$2" '$1 == name { print $2 }'; }

setup() {
	roadside release hold
	roadside load "$1"
	roadside agents publish "$1"
}

# agents FIRST COUNT
agents() {
	for ((first = $1; first < $1 + $2; first += per_process)); do
		left=$(($1 + $2 - first))
		roadside agents --first $first --count $((left < per_process ? left : per_process)) >"agents-$first.json" &
	done
}

all_up() { until status | jq -e '.fleet.up == .fleet.total' >/dev/null; do sleep 1; done; }

place() {
	all_up
	roadside release start
	status --wait >/dev/null
}

# steady prints each node's CPU and memory, and an agent's bytes, over a minute.
steady() {
	declare -A before
	for node in $(nodes); do before[$node]=$(metric "$node" process_cpu_seconds_total); done
	sleep 60
	for node in $(nodes); do
		echo "$node leader $(metric "$node" roadside_fleet_leader) streams $(metric "$node" roadside_fleet_streams)" \
			"cores $(jq -n "($(metric "$node" process_cpu_seconds_total) - ${before[$node]}) / 60")" \
			"resident_bytes $(metric "$node" process_resident_memory_bytes)"
	done
	for file in agents-*.json; do
		tail -n 61 "$file" | jq -sc '((last.unix_s - first.unix_s) * last.agents) as $n
			| {up_bytes_per_s: ((last.up_bytes - first.up_bytes) / $n), down_bytes_per_s: ((last.down_bytes - first.down_bytes) / $n)}'
	done
}

# change withdraws a title, which leads to a new placement.
change() {
	roadside withdraw "$(roadside titles --json | jq -r 'map(select(.state == "live")) | last.name')" >/dev/null
	status --wait >/dev/null
	sleep 3
}

# switches prints the switch times of each placement in each process.
switches() {
	for file in agents-*.json; do
		jq -sc 'map(select(.switch_p99_s)) | unique_by(.placement)[] | {placement, agents, switch_p50_s, switch_p99_s, switch_max_s}' "$file"
	done
}

# latency times 200 requests to each node, each on a new connection.
latency() {
	for path in /v1/status /v1/aps; do
		for node in $(nodes); do
			for _ in $(seq 200); do call "$node" $path -o /dev/null -w '%{time_total}\n'; done |
				jq -sc "sort | {path: \"$path\", node: \"$node\", p50_s: .[99], p99_s: .[197]}"
		done
	done
}

# watch SECONDS prints the leader and the counts of access points each time that they change.
watch() {
	local start=$EPOCHREALTIME end=$((SECONDS + $1)) last='' line node
	while ((SECONDS < end)); do
		line='no leader'
		for node in $(nodes); do
			if answer=$(call "$node" /v1/status --max-time 0.3); then
				line=$(jq -c '{leader: (.origins[] | select(.leader).name)} + (.fleet | {up, reconnecting, down})' <<<"$answer")
				break
			fi
		done
		[[ $line == "$last" ]] || printf '%5.1f s  %s\n' "$(jq -n "$EPOCHREALTIME - $start")" "$line"
		last=$line
		sleep 0.1
	done
}

start_node() {
	roadside origin --peers "$ROADSIDE_ORIGIN" --node "$1" --data "origin$1" >>"origin$1.log" 2>&1 &
	pids[$1]=$!
}

start_origin() {
	local port=${PORT:-7400}
	export ROADSIDE_ORIGIN=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
	trap 'kill -KILL $(jobs -p)' EXIT
	roadside init >/dev/null
	for n in 1 2 3; do start_node $n; done
}

leader() { status | jq '.origins | map(.leader) | index(true) + 1'; }

elections() {
	start_origin
	for _ in $(seq 16); do
		until status | jq -e 'all(.origins[]; .up)' >/dev/null; do sleep 1; done
		sleep 2
		old=$(leader)
		other=$(nodes | cut -d' ' -f$((old % 3 + 1)))
		kill -KILL "${pids[$old]}"
		start=$EPOCHREALTIME
		until call "$other" /v1/status --max-time 0.3 -o /dev/null; do sleep 0.05; done
		jq -n "$EPOCHREALTIME - $start"
		start_node "$old"
	done
}

all() {
	start_origin
	setup "$1"
	agents 0 "$(status | jq .fleet.total)"
	place
	steady
	for _ in 1 2 3; do change; done
	switches
	latency
	echo "the leader is killed, and restarted after 40 s"
	old=$(leader)
	kill -KILL "${pids[$old]}"
	watch 40
	start_node "$old"
	all_up
	echo "all nodes are killed and restarted"
	kill -KILL "${pids[@]}"
	wait "${pids[@]}" || true
	for n in 1 2 3; do start_node $n; done
	watch 50
}

"$@"
