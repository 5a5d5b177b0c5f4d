#!/bin/bash
# Measures publishing to three origin nodes from several publishers. Run it from the repository. Needs python3.
#
# On one machine, over loopback:
#   bench/publish.sh all PUBLISHERS GB            each publisher sends GB gigabytes
#
# On separate machines, each with the same $KEYS (from `roadside init`). NODES is host:port,host:port,host:port.
#   bench/publish.sh disk                         on a node: what its disk allows
#   bench/publish.sh relay NUMBER NODES           on each node, in the background: stands in for it with plain TCP
#   bench/publish.sh pour NODES [START]           on all publishers at once: what the links allow, through those
#   bench/publish.sh node NUMBER NODES            on each node, in the background
#   bench/publish.sh make NUMBER GB               on each publisher, with a number of its own
#   bench/publish.sh send NUMBER NODES [START]    on all publishers at once, or at the Unix time START
#   bench/publish.sh total <lines                 adds up what they printed
#   bench/publish.sh healed NODES                 waits until the third copies are in too
# Every node takes in and writes every byte, so the limit is the lower of the slowest disk and what pour reaches.
set -euo pipefail
roadside=${ROADSIDE:-bin/roadside} keys=${KEYS:-keys} work=${WORK:-/tmp/publish-bench}
export ROADSIDE_CREDENTIAL=$keys/operator.pem
mkdir -p "$work"

# make writes ladders of 0.25 GB: the demo's clip, with each chunk padded to a real one's size by random bytes.
make() {
  python3 - "$work/release$1" "$1" "$2" <<'END'
import os, pathlib, shutil, sys
for number in range(round(4 * float(sys.argv[3]))):
    title = shutil.copytree("internal/lab/demo/clip", pathlib.Path(sys.argv[1], f"{sys.argv[2]}-{number}"))
    for chunk in title.glob("*/*.m4s"):
        size = (3_000_000 >> int(chunk.parent.name)) - chunk.stat().st_size
        with chunk.open("ab") as out:
            out.write(size.to_bytes(4, "big") + b"free" + os.urandom(size - 8))
END
  sync
}

# plain moves bytes as publishing does, with no TLS, hashes or disk. Batches of 16 MB go from a publisher to the
# nodes, each of which passes them on to both others as they come. A batch is done once all three have it.
plain() {
  python3 - "$@" <<'END'
import socket, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
BATCH, STEP, AT_ONCE, SECONDS = 16 << 20, 1 << 20, 18, 30
nodes = [(host, int(port) + 9) for host, port in (node.split(":") for node in sys.argv[2].split(","))]
def connect(node, role):
    connection = socket.create_connection(node)
    connection.sendall(role)
    return connection
def relay(connection, others):
    onward = [connect(node, b"n") for node in others] if connection.recv(1) == b"p" else []
    room = bytearray(STEP)
    while True:
        for _ in range(BATCH // STEP):
            if connection.recv_into(room, STEP, socket.MSG_WAITALL) < STEP:
                return
            for peer in onward:
                peer.sendall(room)
        for peer in onward:
            peer.recv(1)
        connection.sendall(b".")
def pour(node):
    connection, batch, done = connect(node, b"p"), bytes(BATCH), 0
    while (start := time.time()) < began + SECONDS:
        connection.sendall(batch)
        assert connection.recv(1)
        done += BATCH * min((began + SECONDS - start) / (time.time() - start), 1)  # The last counts in part.
    return done
if sys.argv[1] == "relay":
    own = nodes.pop(int(sys.argv[3]) - 1)
    server = socket.create_server(("", own[1]))
    while True:
        threading.Thread(target=relay, args=(server.accept()[0], nodes), daemon=True).start()
time.sleep(max(float(sys.argv[3]) - time.time(), 0))
began = time.time()
with ThreadPoolExecutor(AT_ONCE) as pool:
    print("sent", began, began + SECONDS, round(sum(pool.map(pour, nodes * (AT_ONCE // len(nodes))))))
END
}

relay() { plain relay "$2" "$1"; }

pour() { plain pour "$1" "${2:-0}"; }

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
all | disk | relay | pour | make | send | total | healed | node) "$@" ;;
*)
  sed -n '2,15s/^# \?//p' "$0"
  exit 2
  ;;
esac
