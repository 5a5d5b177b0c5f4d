#!/bin/bash
# Runs a drill in ten parts, each with a network namespace and an ext4 disk of its own, in place of ten
# machines. Two parts drive the vehicles, and 0.2% of the packets between parts are lost. At a quarter
# of the run one part with nodes is cut off for 30 s. At half, the three with an origin node lose power
# for 20 s, and with it their unsynced writes.
#
#   drill-machines.sh SCENARIO FOLDER [SECONDS TO SET UP]
#
# It needs root, jq, nft, and roadside on PATH. The scenario may have republish and release events only.
set -euo pipefail
[ -n "${PRIVATE_NETWORK:-}" ] || exec unshare --net --mount env PRIVATE_NETWORK=1 "$0" "$@"
scenario=$(realpath "$1")
mkdir "$2" && cd "$2"
length=$(jq '.score_to_s | floor' "$scenario/city.json")
zero=$(($(date +%s) + ${3:-150}))
parts=$(seq 0 9)
hosts=$(seq -s, -f 10.201.0.%g 10 19)
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait; umount --lazy disk?; rm -f image?' EXIT

plug() { mount -o loop,commit=600 "image$1" "disk$1"; }

# start PART [FLAGS]
start() {
	nsenter --net="/run/netns/m$1" roadside drill "$scenario" --machines "$hosts" --drivers 2 --machine "$1" --keys keys \
		--start-at "$(date -u -d "@$zero" +%FT%TZ)" --work "run$1" --disks "disk$1/nodes" --settle 1m "${@:2}" >>"log$1" 2>&1 &
	pids[$1]=$!
}

at() { sleep $((zero + $1 - $(date +%s))) && echo "$1 s: $2" >&2; }

# A copy of the image has what ext4 had sent to the disk, and none of its cache.
lose_power() {
	for n in "$@"; do ip link set "m$n" down; done
	for n in "$@"; do kill -KILL $(ip netns pids "m$n") 2>/dev/null || true; done
	for n in "$@"; do while [ -n "$(ip netns pids "m$n")" ]; do sleep 0.05; done; done
	for n in "$@"; do cp --sparse=always "image$n" cut && umount "disk$n" && mv cut "image$n"; done
}

mount -t tmpfs tmpfs /run
ip link add name street up type bridge
roadside init keys >/dev/null
for n in $parts; do
	ip netns add "m$n"
	ip link add name "m$n" master street up type veth peer name eth0 netns "m$n"
	printf 'link set lo up\nlink set eth0 up\naddr add 10.201.0.1%s/24 dev eth0\n' "$n" | ip -netns "m$n" -batch -
	ip netns exec "m$n" nft 'add table ip loss; add chain ip loss in { type filter hook input priority 0; }
		add rule ip loss in iifname eth0 numgen random mod 1000 < 2 drop'
	mkdir "disk$n" && truncate -s 8G "image$n"
	mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 "image$n" && plug "$n"
done
for n in $parts; do start "$n"; done

at $((length / 4)) "part 3 is cut off, with an origin node"
ip link set m3 nomaster && sleep 30 && ip link set m3 master street
at $((length / 2)) "parts 2, 3 and 4 lose power"
lose_power 2 3 4
sleep 20
for n in 2 3 4; do plug $n && ip link set "m$n" up && start $n --rejoin; done

for n in $parts; do wait "${pids[$n]}" || { tail "log$n" >&2 && exit 1; }; done
umount disk?
roadside drill "$scenario" --judge . --json --log transfers.csv.gz
