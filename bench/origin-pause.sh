#!/bin/bash
# Prints each pause in publishing while three origin nodes lose power for 3 s, ROUNDS times (default 6).
#
# The nodes' network namespace is cut off and thrown away, so no connection is closed, as on a
# machine that has lost power. Needs root. The argument, if any, is the roadside binary to use.
set -euo pipefail
[ -n "${PRIVATE_NETWORK:-}" ] || exec unshare --net env PRIVATE_NETWORK=1 "$0" "$@"
work=$(mktemp -d)
pids=()
trap 'kill -9 "${pids[@]}" ${publisher:-} 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
if [ $# = 1 ]; then cp "$1" "$work/roadside"; else go build -o "$work/roadside" ./cmd/roadside; fi
cd "$work"
./roadside init >/dev/null
export ROADSIDE_ORIGIN=10.9.0.2:7400,10.9.0.2:7401,10.9.0.2:7402 XDG_CACHE_HOME=$work
ip link add name switch type bridge
ip addr add 10.9.0.1/24 dev switch
ip link set switch address 02:00:00:00:00:01 up

power_on() {
  unshare --net sleep infinity &
  machine=$!
  pids=("$machine")
  until [ "$(readlink /proc/$machine/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.01; done
  ip link add name cable type veth peer name eth0 address 02:00:00:00:00:02 netns "$machine"
  ip link set cable master switch up
  nsenter -t "$machine" -n sh -c 'ip link set lo up && ip addr add 10.9.0.2/24 dev eth0 && ip link set eth0 up'
  for n in 1 2 3; do
    nsenter -t "$machine" -n ./roadside origin --peers $ROADSIDE_ORIGIN --node $n --data "origin$n" >>log 2>&1 &
    pids+=($!)
  done
}

power_off() {
  ip link delete cable
  kill -9 "${pids[@]}"
  wait "${pids[@]}" 2>/dev/null || true
}

# Publishes releases of 100 small titles, and notes the time of each acknowledgement.
publish() {
  for t in $(seq 100); do
    mkdir -p "release/$t"
    printf '#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.bin\n#EXT-X-ENDLIST\n' >"release/$t/index.m3u8"
  done
  for ((edition = 0; ; edition++)); do
    [ ! -e enough ] || return 0
    for t in $(seq 100); do echo "edition $edition of $t" >"release/$t/0.bin"; done
    ./roadside publish release --json 2>/dev/null | while read -r _; do echo "$EPOCHREALTIME acknowledged"; done >>events
  done
}

power_on
publish &
publisher=$!
sleep 8
for _ in $(seq "${ROUNDS:-6}"); do
  power_off
  echo "$EPOCHREALTIME cut" >>events
  sleep 3
  power_on
  sleep 20
done
touch enough
wait $publisher
sort -n events | awk '$2 == "cut" { cut = $1; printf "\npauses, in seconds after the cut:"; next }
  cut && $1 - last > 1 { printf " %.1f to %.1f;", last - cut, $1 - cut } { last = $1 } END { print "" }'
