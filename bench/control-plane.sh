#!/bin/bash
# Measures the control plane under load. It needs roadside, curl and jq on PATH, and a new, empty
# working folder. docs/performance/control-plane.md has the results.
#
#   control-plane.sh all SCENARIO    three origin nodes and an agent for each access point, on this machine
#   control-plane.sh carry SCENARIO  the same, without losing one node, whose agents may not fit on the others
#   control-plane.sh elections       kill the leader of an empty origin 16 times, and time each successor
#
# On separate machines, start the origin nodes yourself, set ROADSIDE_ORIGIN and ROADSIDE_CREDENTIAL,
# and run the other functions below one by one.
set -euo pipefail
export ROADSIDE_CREDENTIAL=${ROADSIDE_CREDENTIAL:-keys/operator.pem}
per_process=4000 # an agent may hold a file descriptor for each origin node
stragglers=40

nodes() { tr , ' ' <<<"$ROADSIDE_ORIGIN"; }
# call NODE PATH [CURL OPTIONS]
ccarry() {
	start_origin
	setup "$1" >/dev/null
	echo "published after $SECONDS s"
	local most=$(($(status | jq .fleet.total) - stragglers))
	agents 0 $most
	agents $most $stragglers
	last_agents=$!
	place
	steady
	latency
	for fault in "${@:2}" restart_all supersede; do
		echo "$fault at $SECONDS s"
		$fault
	done
	switches
}

restart_leader() {
	local old
	old=$(leader)
	crash "$old"
	start_node "$old"
	recovery
	sleep 15
}

restart_all() {
	crash 1 2 3
	for n in 1 2 3; do start_node $n; done
	recovery
}

all() { carry "$1" restart_leader; }

"$@"
