#!/bin/bash
# Measures publishing to three origin nodes from several publishers. Run it from the repository. Needs python3.
#
# On one machine, over loopback:
#   bench/publish.sh all PUBLISHERS GB            each publisher sends GB gigabytes
#
# On separate machines, each with the same $KEYS (from `roadside init`). NODES is host:port,host:port,host:port.
#   bench/publish.sh disk                         on a node: what its disk allows
#   bench/publish.sh link                         on a node: what its link allows, once
#   bench/publish.sh link HOST                    has been run on a publisher
#   bench/publish.sh node NUMBER NODES            on each node, in the background
#   bench/publish.sh make NUMBER GB               on each publisher, with a number of its own
#   bench/publish.sh send NUMBER NODES [START]    on all publishers at once, or at the Unix time START
#   bench/publish.sh total <lines                 adds up what they printed
#   bench/publish.sh healed NODES                 waits until the third copies are in too
# Every node takes in and writes every byte, so the limit is the lower of one node's link and its disk.
set -euo pipefail
roadside=${ROADSIDE:-bin/roadside} keys=${KEYS:-keys} work=${WORK:-/tmp/publish-bench}
export ROADSIDE_CREDENTIAL=$keys/operator.pem
mkdir -p "$work"

# make writes ladders of 0.25 GB: the demo's clip, with each chunk padded to a real one's size by random bytes.
make() {
  python3 - "$work/release$1" "$1" "$2" <<'END'
import os, pathlib, shutil, sys
for number in range(round(4 * float(sys.argv[3]))):
    title = shutil.copytree("internal/demo/clip", pathlib.Path(sys.argv[1], f"{sys.argv[2]}-{number}"))
    for chunk in title.glob("*/*.m4s"):
        size = (3_000_000 >> int(chunk.parent.name)) - chunk.stat().st_size
        with chunk.open("ab") as out:
            out.write(size.to_bytes(4, "big") + b"free" + os.urandom(size - 8))
END
  sync
}

# link takes bytes from four connections and throws them away or, given a host, sends it those for 5 s.
link() {
  python3 - "$@" <<'END'
import socket, sys, time
from concurrent.futures import ThreadPoolExecutor
def take(connection):
    total, began, room = 0, time.time(), bytearray(1 << 20)
    while size := connection.recv_into(room):
        total += size
    return total / (time.time() - began)
def give(_):
    with socket.create_connection((sys.argv[1], 17419)) as connection:
        end = time.time() + 5
        while time.time() < end:
            connection.sendall(bytes(1 << 20))
with ThreadPoolExecutor(4) as pool:
    if len(sys.argv) > 1:
        list(pool.map(give, range(4)))
    else:
        server = socket.create_server(("", 17419))
        server.settimeout(120)
        print(f"the link takes {sum(pool.map(take, (server.accept()[0] for _ in range(4)))) / 1e6:.0f} MB/s")
END
}

# disk writes and syncs as a node does: many files of 16 MB at once.
disk() {
  local began
  began=$(date +%s.%N)
  seq 256 | xargs -P 16 -I N dd if=/dev/zero of="$work/probeN" bs=16M count=1 conv=fsync status=none
  echo "sent $began $(date +%s.%N) $((256 << 24))" | total
  rm "$work"/probe*
}

# send prints when it began and ended, and the bytes that it sent.
send() {
  "$roadside" titles --origin "$2" >/dev/null
  while [ "$(date +%s)" -lt "${3:-0}" ]; do sleep 0.01; done
  local began bytes
  began=$(date +%s.%N)
  bytes=$("$roadside" publish --origin "$2" --json "$work/release$1" 2>"$work/publish$1.log" | grep -o '"sent_bytes":[0-9]*' | awk -F: '{ n += $2 } END { printf "%.0f", n }')
  echo "sent $began $(date +%s.%N) $bytes"
}

total() {
  awk '$1 == "sent" { if (!began || $2 < began) began = $2; if ($3 > ended) ended = $3; bytes += $4 }
    END { printf "%.1f GB in %.1f s: %.0f MB/s\n", bytes / 1e9, ended - began, bytes / 1e6 / (ended - began) }'
}

healed() {
  local began=$SECONDS
  until [ "$("$roadside" nodes --origin "$1" --json | grep -c '"healed": true')" = 3 ]; do sleep 0.2; done
  echo "all nodes hold everything $((SECONDS - began)) s later"
}

node() {
  exec "$roadside" origin --keys "$keys/origin.pem" --peers "$2" --node "$1" --data "$work/origin$1" --log-level warn "${@:3}"
}

all() {
  local nodes=127.0.0.1:17410,127.0.0.1:17411,127.0.0.1:17412
  pids=()
  trap 'kill "${pids[@]}"; wait; rm -rf "$work"/origin[123] "$work/keys"' EXIT
  keys=$work/keys
  ROADSIDE_CREDENTIAL=$keys/operator.pem
  "$roadside" init "$keys" >/dev/null
  for p in $(seq "$1"); do [ -d "$work/release$p" ] || (make "$p" "$2"); done
  for n in 1 2 3; do
    node "$n" $nodes --listen "127.0.0.1:$((17409 + n))" >"$work/origin$n.log" 2>&1 &
    pids+=($!)
  done
  "$roadside" titles --origin $nodes >/dev/null
  (
    for p in $(seq "$1"); do send "$p" $nodes & done
    wait
    times >"$work/publishers.cpu"
  ) | total
  healed $nodes
  echo "processor time of the publishers: $(tail -n 1 "$work/publishers.cpu"); of each node: $(for p in "${pids[@]}"; do awk '{ printf "%.1fs %.1fs, ", $14 / 100, $15 / 100 }' "/proc/$p/stat"; done)user and system"
}

case ${1:-} in
all | disk | link | make | send | total | healed | node) "$@" ;;
*)
  sed -n '2,15s/^# \?//p' "$0"
  exit 2
  ;;
esac
