#!/bin/bash
# Measures how soon the leader repairs a cut while it is busy, and what small changes cost. It runs three origin
# nodes and an agent for each access point on this machine, needs Go, curl and jq, and prints one JSON object last.
# It takes about 16 GB of memory and 6 GB of disk. docs/performance/control-plane.md has the results.
#
#   AGENTS=12000 TITLES=8000 PURGED=400 SEED=1   the size
#   PHASES="..."                                 some of the functions that are listed at the end, or while_flapping
#   ROADSIDE=path                                a program to measure, in place of this checkout's
#   PORT=7400                                    the first of three
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
sites=${AGENTS:-12000}
purged=${PURGED:-400}
cut_size=$((sites * 6 / 100))
districts=5
flapping_size=5
flapping_groups=$((sites * 2 / 100 / flapping_size))
longest_wait=900

work=$(mktemp -d)
mkdir "$work/bin"
(cd "$root" && go build -o "$work/bin/roadside" ./cmd/roadside)
PATH=$work/bin:$PATH
cd "$work"
# shellcheck source=bench/control-plane.sh
source "$root/bench/control-plane.sh" true

start_node() {
	"${ROADSIDE:-roadside}" origin --peers "$ROADSIDE_ORIGIN" --node "$1" --data "origin$1" >>"origin$1.log" 2>&1 &
	pids[$1]=$!
}

# await COMMAND... tries a command until it succeeds, and ends the run if it never does.
await() {
	local end=$((SECONDS + longest_wait))
	until "$@"; do
		if ((SECONDS > end)); then
			echo "gave up waiting for: $*" >&2
			tail -n 5 origin?.log >&2
			exit 1
		fi
		sleep 0.2
	done
}

# begin COMMAND... runs a command beside the script, and finish waits for its success. A file has its exit
# status, since bash forgets that of a job once the machine has used its process number again.
begin() {
	rm -f exit-status
	("$@" >/dev/null && echo 0 >exit-status || echo 1 >exit-status) &
}

finish() {
	await test -s exit-status
	(($(<exit-status) == 0))
}

shows() { status 2>/dev/null | jq -e "$1" >/dev/null; }
settle() { await shows '.settled and .fleet.up == .fleet.total and (.repair.lost_aps // 0) == 0'; }
logged() { cat origin?.log | grep -Ec "$1" || true; }
logged_over() { (($(logged "$1") > $2)); }
since() { jq -n "($EPOCHREALTIME - $1) * 10 | round / 10"; }
result() { jq -nc "{$1: $2}" | tee -a results.json; }
live_titles() { roadside titles --json | jq -r "map(select(.state == \"live\")) | sort_by(-.forecast) | .[-$1:][].name"; }

# Each district is a process of agents that has 6% of the sites.
start_city() {
	roadside city city --kind release --street --aps "$sites" --titles "${TITLES:-8000}" --seed "${SEED:-1}" --history 1200 --warmup 1 --scored 1 >/dev/null
	start_origin
	trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
	await shows true
	setup city >/dev/null
	for ((d = 0; d < districts; d++)); do
		agents $((d * cut_size)) "$cut_size"
		district[d]=$!
	done
	local others
	for ((f = 0; f < flapping_groups; f++)); do
		agents $((districts * cut_size + f * flapping_size)) "$flapping_size"
		flappers[f]=$!
	done
	others=$((districts * cut_size + flapping_groups * flapping_size))
	agents "$others" $((sites - others))
	await shows '.fleet.up == .fleet.total'
	result agents "$(status | jq .fleet.up)"
	result titles "$(status | jq .titles)"
	roadside release start >/dev/null
	await logged_over 'placement pending' 0
	local start=$EPOCHREALTIME
	await logged_over 'placement active' 0
	result plan_reach_s "$(since "$start")"
}

# repairs counts the urgent repairs that were planned without all the dark sites. A program that does not log
# that number has all of its repairs counted, which can only flatter it.
repairs() {
	cat origin?.log | awk -F 'unconfirmed_aps=' -v dark="$dark" '
		/placement pending.*reason="repair (approaches|early)".*given_up_aps=0/ && (NF == 1 || $2 + 0 >= dark) { n++ }
		END { print n + 0 }'
}

repairs_over() { (($(repairs) > $1)); }

# cut_power NAME DISTRICT [COMMAND...] silences a district, runs a command, and times the first repair.
cut_power() {
	local before start
	dark=$((dark + cut_size))
	before=$(repairs)
	start=$EPOCHREALTIME
	kill -STOP "${district[$2]}"
	"${@:3}"
	await repairs_over "$before"
	result "$1" "$(since "$start")"
}

restore_power() {
	dark=0
	kill -CONT "${district[@]}"
	settle
}

# in_plan cuts the power while an operator's plan is being made, and again once that repair is pending.
in_plan() {
	begin roadside replan
	await shows .planning
	cut_power repair_in_plan_s 0
	cut_power repair_second_cut_s 1
	kill -CONT "${district[@]}"
	finish
}

in_release() {
	roadside release hold >/dev/null
	roadside agents publish --new city
	roadside release start >/dev/null
	await shows '.planning or .release != null'
	cut_power repair_in_release_s 2
}

# withdraw_held takes titles out of service in a hold, so that they stay placed.
withdraw_held() {
	roadside release hold >/dev/null
	mapfile -t gone < <(live_titles "$purged")
	roadside withdraw "${gone[@]}" >/dev/null
}

purge() {
	withdraw_held
	local before
	before=$(logged 'placement pending')
	roadside purge "${gone[@]}" >/dev/null
	await logged_over 'placement pending' "$before"
	settle
	result purge_placements $(($(logged 'placement pending') - before))
}

in_purge() {
	withdraw_held
	begin roadside purge "${gone[@]}"
	cut_power repair_in_purge_s 3
	finish
}

kill_leader() {
	sleep 7 # The loss is just being noticed.
	old_leader=$(leader)
	crash "$old_leader"
	start_node "$old_leader"
}

leader_dies() {
	cut_power repair_after_leader_death_s 4 kill_leader
}

# drop_out PROCESS silences it for 15 s about every three minutes.
drop_out() {
	RANDOM=$1
	sleep $((RANDOM % 180))
	while kill -STOP "$1"; do
		sleep 15
		kill -CONT "$1"
		sleep $((35 + RANDOM % 260))
	done
}

# while_flapping has 2% of the sites flap. It cuts the power before the leader knows which do, and after.
while_flapping() {
	local process placed loops=()
	for process in "${flappers[@]}"; do
		drop_out "$process" &
		loops+=($!)
	done
	sleep 100
	cut_power repair_as_flapping_begins_s 0
	dark=0
	kill -CONT "${district[@]}"
	sleep 620 # The next cut is an emergency again.
	placed=$(logged 'placement pending')
	sleep 180
	result flapping_placements_in_3_min $(($(logged 'placement pending') - placed))
	cut_power repair_while_flapping_s 1
	kill "${loops[@]}"
	kill -CONT "${flappers[@]}"
}

down_bytes() { for file in agents-*.json; do tail -n 2 "$file" | head -n 1; done | jq -s 'map(.down_bytes) | add'; }

# cost NAME COMMAND... gives what a command costs until all has settled: a site's bytes, heartbeats included, and
# the leader's processor time beyond what it uses meanwhile for heartbeats and the status.
cost() {
	local node start cpu idle bytes placed
	node=$(nodes | cut -d' ' -f"$(leader)")
	start=$EPOCHREALTIME
	cpu=$(processor_s "$node")
	sleep 20
	idle=$(jq -n "($(processor_s "$node") - $cpu) / $(since "$start")")
	bytes=$(down_bytes)
	placed=$(logged 'placement active')
	start=$EPOCHREALTIME
	cpu=$(processor_s "$node")
	"${@:2}" >/dev/null
	await logged_over 'placement active' "$placed"
	settle
	result "$1_cpu_s" "(($(processor_s "$node") - $cpu - $idle * $(since "$start")) * 10 | round / 10)"
	sleep 3
	result "$1_site_bytes" "(($(down_bytes) - $bytes) / $sites | round)"
}

processor_s() { metric "$1" process_cpu_seconds_total; }

one_title() {
	roadside release start >/dev/null
	settle
	cost withdraw roadside withdraw "$(live_titles 1)"
	cost publish roadside agents publish --new --count 1 city
}

start_city
# The release comes last, since its steps take longer than all the rest.
for phase in ${PHASES:-one_title in_plan purge in_purge leader_dies in_release}; do
	restore_power
	echo "$phase at $SECONDS s"
	$phase
done
result leaders_lost "$(logged 'no longer leading')"
jq -sc 'add | .repair_pending_s = ([.repair_in_plan_s, .repair_second_cut_s, .repair_in_release_s, .repair_in_purge_s] | max)' results.json
