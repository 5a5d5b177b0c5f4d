#!/bin/bash
# Measures the control plane under load. It needs roadside, curl and jq on PATH, and a new, empty
# working folder. docs/performance/control-plane.md has the results.
#
#   control-plane.sh all SCENARIO    three origin nodes and an agent for each access point, on this machine
#   control-plane.sh carry SCENARIO  the same, without losing one node, whose agents may not fit on the others
#   control-plane.sh tablets SCENARIO  with tablets' guides and starts, through faults and overload
#   control-plane.sh watched SCENARIO  five tablets at each and three consoles, through faults. NODES=3 sets the origin's size
#   control-plane.sh settings SCENARIO  time central settings to all agents, and to some that were paused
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

# agents FIRST COUNT [TABLETS AT EACH]
agents() {
	seat "${3:-0}"
	for ((first = $1; first < $1 + $2; first += per_process)); do
		left=$(($1 + $2 - first))
		roadside agents --first $first --count $((left < per_process ? left : per_process)) --tablets tablets >"agents-$first.json" &
	done
}

all_up() { until status | jq -e '.fleet.up == .fleet.total' >/dev/null; do sleep 1; done; }

place() {
	all_up
	echo "all up after $SECONDS s"
	roadside release start
	status --wait >/dev/null
	echo "first placement active after $SECONDS s"
}

# steady prints each node's CPU and memory, and an agent's bytes, over 30 s.
steady() {
	declare -A before
	for node in $(nodes); do before[$node]=$(metric "$node" process_cpu_seconds_total); done
	sleep 30
	for node in $(nodes); do
		echo "leader $(metric "$node" roadside_fleet_leader) streams $(metric "$node" roadside_fleet_streams) of $(metric "$node" roadside_fleet_connections_total) opened" \
			"cores $(jq -n "($(metric "$node" process_cpu_seconds_total) - ${before[$node]}) / 0.3 | round / 100")" \
			"resident_mb $(metric "$node" process_resident_memory_bytes | jq '. / 1e6 | round')"
	done
	for file in agents-*.json; do tail -n 31 "$file" | jq -sc '[first, last]'; done | jq -sc '
		def rate(f): map(((last | f) - (first | f)) / (last.unix_s - first.unix_s) / last.agents) | add / length | round;
		{up_bytes_per_s: rate(.up_bytes), down_bytes_per_s: rate(.down_bytes)}'
}

# supersede withdraws a title and pauses the last few agents. The new placement then has to be
# superseded, and their loss repaired.
supersede() {
	roadside withdraw "$(roadside titles --json | jq -r 'map(select(.state == "live")) | last.name')" >/dev/null
	kill -STOP "$last_agents"
	local end=$((SECONDS + ${WATCH_S:-90}))
	until ((SECONDS > end)) || status | jq -e '.fleet.down > 0 and .settled' >/dev/null; do sleep 1; done
	sleep 3
	echo "superseding placements:" $(grep -h 'placement pending.*given_up_aps=[1-9]' origin?.log | grep -Po 'number=\K\S+')
}

# switches prints each placement's p99 and longest switch time, in the process where they were longest.
switches() {
	jq -sr 'def worst(f): map(f) | max * 100 | round / 100; map(select(.switch_p99_s)) | group_by(.placement) | sort_by(first.unix_s)
		| map("\(first.placement): \(worst(.switch_p99_s)) \(worst(.switch_max_s))") | join(", ")' agents-*.json
}

# latency times 100 requests through a node that does not lead, each on a new connection.
latency() {
	local node
	node=$(nodes | cut -d' ' -f$(($(leader) % 3 + 1)))
	for path in /v1/status /v1/aps; do
		for _ in $(seq 100); do call "$node" $path -o /dev/null -w '%{time_total}\n'; done |
			jq -sc "sort | {path: \"$path\", p50_s: .[49], p99_s: .[98]}"
	done
}

# recovery follows the status after a fault, until every access point is up.
recovery() {
	local start=$EPOCHREALTIME end=$((SECONDS + 90)) node answer
	while ((SECONDS < end)); do
		for node in $(nodes); do
			answer=$(call "$node" /v1/status --max-time 1) || continue
			jq -c ".fleet + {s: (($EPOCHREALTIME - $start) * 10 | round / 10)}" <<<"$answer"
			if jq -e '.fleet.up == .fleet.total' <<<"$answer" >/dev/null; then break 2; fi
		done
		sleep 0.1
	done | jq -sc '{leader_s: first.s, all_up_s: (if last.up == last.total then last.s else null end), most_down: (map(.down) | max)}'
}

start_node() {
	${ORIGIN_PREFIX:-} roadside origin --peers "$ROADSIDE_ORIGIN" --node "$1" --data "origin$1" --grace 10s >>"origin$1.log" 2>&1 &
	pids[$1]=$!
}

crash() {
	for n in "$@"; do kill -KILL "${pids[$n]}"; done
	for n in "$@"; do wait "${pids[$n]}" 2>/dev/null || true; done
}

start_origin() {
	local port=${PORT:-7400}
	ROADSIDE_ORIGIN=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + ${NODES:-3} - 1)))
	export ROADSIDE_ORIGIN
	trap 'kill -KILL $(jobs -p)' EXIT
	roadside init >/dev/null
	for n in $(seq "${NODES:-3}"); do start_node "$n"; done
}

leader() { status | jq '.origins | map(.leader) | index(true) + 1'; }

elections() {
	start_origin
	for _ in $(seq 16); do
		until status | jq -e 'all(.origins[]; .up)' >/dev/null; do sleep 1; done
		sleep 2
		old=$(leader)
		other=$(nodes | cut -d' ' -f$((old % 3 + 1)))
		crash "$old"
		start=$EPOCHREALTIME
		until call "$other" /v1/status --max-time 0.3 -o /dev/null; do sleep 0.05; done
		jq -n "$EPOCHREALTIME - $start"
		start_node "$old"
	done
}

carry() {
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

behind() { call "$(nodes | cut -d' ' -f1)" '/v1/devices?limit=0' | jq .access_points.settings_behind; }

# until_behind COUNT COMMAND... prints the seconds from a command's start until so many access points lack the settings.
until_behind() {
	local start=$EPOCHREALTIME
	"${@:2}" >/dev/null
	until [ "$(behind)" = "$1" ]; do sleep 0.5; done
	jq -n "($EPOCHREALTIME - $start) * 10 | round / 10"
}

settings() {
	start_origin
	setup "$1" >/dev/null
	local most=$(($(status | jq .fleet.total) - stragglers))
	agents 0 $most
	agents $most $stragglers
	last_agents=$!
	place
	for mbps in 10 11 12; do echo "all have it after $(until_behind 0 roadside settings set backhaul-mbps=$mbps) s"; done
	kill -STOP "$last_agents"
	sleep 40 # The origin has closed their streams by then.
	echo "all but the paused after $(until_behind $stragglers roadside settings set backhaul-mbps=13) s"
	echo "those after $(until_behind 0 kill -CONT "$last_agents") s"
	restart_leader
	echo "all, under a new leader, after $(until_behind 0 roadside settings set backhaul-mbps=14) s"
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

# served FROM TO sums up what this machine's tablets got between two Unix times. Rates are for a second,
# and a time is that of the median second.
served() {
	jq -sc --argjson from "$1" --argjson to "$2" '
		def rate(f): map(f) | add / ($to - $from) | round;
		def typical(f): map(f) | sort | .[length / 2 | floor];
		def kind(k): map(k) | {answered: rate(.answered), shed: rate(.shed), failed: rate(.failed), p50_ms: typical(.p50_ms), p99_ms: typical(.p99_ms)};
		map(select(.unix_s > $from and .unix_s <= $to)) | {guides: kind(.guides), starts: kind(.starts), dials: (map(.dials) | add)}' agents-*.json
}

# during NAME COMMAND... runs a command, and prints what tablets got meanwhile.
during() {
	local from=$EPOCHSECONDS
	"${@:2}"
	sleep 1
	echo "$1, $((EPOCHSECONDS - from)) s: $(served "$from" "$EPOCHSECONDS")"
}

# seat TABLETS sets their number at each of this machine's access points.
seat() { echo "$1" >tablets.new && mv tablets.new tablets; }

# revoke COUNT
revoke() {
	seq "$1" | xargs -P 4 -I{} sh -c 'roadside credentials token tablet lost{} && roadside credentials revoke tablet lost{}' >/dev/null
}

# verdicts prints what the origin's logs say of lost leaders and access points.
verdicts() { echo "leaders lost: $(cat origin?.log | grep -c 'no longer leading'), down: $(status | jq .fleet.down)"; }

tablets() {
	start_origin
	setup "$1" >/dev/null
	agents 0 "$(status | jq .fleet.total)" 5
	all_up
	during 'first placement' place
	during steady sleep 10
	for each in ${CROWDS:-20 40 80}; do
		seat "$each"
		sleep 10
		during "$each tablets at each" sleep 20
		verdicts
	done
	seat 5
	sleep 5
	during '1,000 revocations' revoke 1000
	during 'loss of the leader' restart_leader
	verdicts
}

# console NODE asks what an open console does, and notes when each status was asked for, its code and its seconds.
console() {
	for ((second = 0; ; second++)); do
		((second % 5)) || call "$1" /v1/aps --max-time 30 -o /dev/null &
		((second % 3)) || call "$1" /v1/passengers --max-time 30 -o /dev/null &
		call "$1" /v1/status --max-time 30 -o /dev/null -w "[$EPOCHREALTIME, \"%{http_code}\", %{time_total}]\n" >>consoles.json &
		sleep 1
	done
}

activate() {
	roadside withdraw "$(roadside titles --json | jq -r 'map(select(.state == "live")) | last.name')" >/dev/null
	status --wait >/dev/null
	sleep 30 # Every tablet has renewed its guide by then.
}

# watched prints one JSON object last. The status's figures leave out the time without a leader.
watched() {
	local from died recovered node
	start_origin
	setup "$1" >/dev/null
	agents 0 "$(status | jq .fleet.total)"
	place
	seat 5
	sleep 30
	from=$EPOCHSECONDS
	for node in $(nodes | cut -d' ' -f1-3); do console "$node" & done
	during steady sleep 60
	during activation activate
	during '1,000 revocations' revoke 1000
	died=$EPOCHREALTIME
	during 'loss of the leader' restart_leader >recovery.txt
	cat recovery.txt
	recovered=$(head -n 1 recovery.txt)
	jq -sc --argjson from "$from" --argjson died "$died" --argjson recovered "$recovered" --argjson fleet "$(status | jq .fleet)" \
		--argjson repairs "$(cat origin?.log | grep -c 'placement pending.*unconfirmed_aps=[1-9]' || true)" --slurpfile asked consoles.json '
		($asked | map(select(.[0] < $died or .[0] > $died + $recovered.leader_s + 1))) as $led
		| ($led | map(select(.[1] == "200")[2]) | sort) as $times
		| {agents: $fleet.total, failed_starts: (map(select(.unix_s > $from).starts | .failed + .shed) | add),
			most_down: $recovered.most_down, placements_without_a_site: $repairs, leader_s: $recovered.leader_s,
			status_p50_s: $times[$times | length / 2 | floor], status_p99_s: $times[$times | length * 0.99 | floor],
			status_unanswered: (($led | length) - ($times | length))}' agents-*.json
}

all() { carry "$1" restart_leader; }

"$@"
