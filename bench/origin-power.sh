#!/bin/bash
# Cuts the power of three origin nodes at once while titles are published, ROUNDS times (default 9).
# In two rounds of three, one node's disk is destroyed as well, or rolled back by a round.
#
# Each node has an ext4 image on a loop device. A copy of the image has what ext4 had sent to the
# disk, and none of its cache. Needs root, and the ports 17410 to 17412.
set -euo pipefail
[ -n "${PRIVATE_MOUNTS:-}" ] || exec unshare --mount env PRIVATE_MOUNTS=1 "$0" "$@"
work=$(mktemp -d)
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; cd /; umount "$work"/disk?; rm -rf "$work"' EXIT
go build -o "$work/roadside" ./cmd/roadside
cd "$work"
./roadside init >/dev/null
export ROADSIDE_ORIGIN=127.0.0.1:17410,127.0.0.1:17411,127.0.0.1:17412

new_disk() { rm -f "$1" && truncate -s 1G "$1" && mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 "$1"; }

power_on() {
  pids=()
  for n in 1 2 3; do
    mkdir -p "disk$n"
    mount -o loop,commit=600 "image$n" "disk$n"
    ./roadside origin --peers $ROADSIDE_ORIGIN --listen "127.0.0.1:$((17409 + n))" --node $n --data "disk$n/origin" >>log 2>&1 &
    pids+=($!)
  done
  for _ in $(seq 300); do
    [ "$(./roadside nodes 2>/dev/null | grep -c 'true .*serving')" = 3 ] && return
    sleep 0.3
  done
  ./roadside nodes
  echo "FAIL: the origin did not heal"
  exit 1
}

power_off() {
  kill -9 "${pids[@]}"
  wait "${pids[@]}" 2>/dev/null || true
  for n in 1 2 3; do cp --sparse=always "image$n" "cut$n"; done
  for n in 1 2 3; do umount "disk$n" && mv "cut$n" "image$n"; done
}

for n in 1 2 3; do new_disk "image$n"; done
power_on
for round in $(seq "${ROUNDS:-9}"); do
  rm -rf release
  for t in $(seq 60); do
    dir=release/$round-$t
    mkdir -p "$dir"
    head -c 200000 /dev/urandom | split -b 100000 -d -a 1 --additional-suffix=.bin - "$dir/"
    printf '#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.bin\n#EXTINF:4,\n1.bin\n#EXT-X-ENDLIST\n' >"$dir/index.m3u8"
  done
  ./roadside publish release --json >"answers$round" 2>/dev/null &
  pids+=($!)
  enough=$((5 + RANDOM % 30))
  until [ "$(wc -l <"answers$round")" -ge $enough ]; do sleep 0.005; done
  power_off
  n=$((1 + round / 3 % 3))
  case $((round % 3)) in
  1) fault="nothing else" && cp --sparse=always "image$n" older ;;
  2) fault="disk $n rolled back" && mv older "image$n" ;;
  0) fault="disk $n destroyed" && new_disk "image$n" ;;
  esac
  power_on
  # A backup reads every chunk of every title, and checks its hash.
  rm -rf backup && ./roadside backup backup >/dev/null
  cat answers* | grep -v '"error"' | grep -Eo '"[0-9]+-[0-9]+"' | tr -d '"' | sort -u >acknowledged
  lost=$(./roadside titles | cut -d ' ' -f 1 | sort | comm -13 - acknowledged | wc -l)
  echo "round $round: power cut, $fault: $(wc -l <acknowledged) acknowledged, $lost lost"
  [ "$lost" = 0 ]
done
