#!/bin/bash
# With one of three origin nodes down, restarts another, and prints the time until lookups are answered again.
#
# The argument, if any, is the roadside binary to use. Each kind is tried ROUNDS times (default 3).
set -euo pipefail
work=$(mktemp -d)
pid=()
trap 'kill -9 "${pid[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
if [ $# = 1 ]; then cp "$1" "$work/roadside"; else go build -o "$work/roadside" ./cmd/roadside; fi
cd "$work"
./roadside init >/dev/null
port=${PORT:-17400}
export ROADSIDE_ORIGIN=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))

start() {
  ./roadside origin --peers "$ROADSIDE_ORIGIN" --node "$1" --data "origin$1" >>log 2>&1 &
  pid[$1]=$!
}

stop() {
  kill "-$2" "${pid[$1]}"
  wait "${pid[$1]}" 2>/dev/null || true
}

ready() { [ "$(curl -ksm 2 -o /dev/null -w '%{http_code}' "https://127.0.0.1:$((port + $1 - 1))/readyz")" = 200 ]; }

# Node 3 gets the first signal. After the pause, node 2 gets the second, and is started at once.
try() {
  for n in 1 2 3; do until ready $n; do sleep 0.1; done; done
  kill "-$1" "${pid[3]}"
  sleep "$2"
  stop 2 "$3"
  local began=$EPOCHREALTIME giveUp=$((SECONDS + 20)) result="no service after 20 s"
  start 2
  while ((SECONDS < giveUp)); do
    ready 1 && ready 2 && result=$(awk "BEGIN { printf \"%.1f s\", $EPOCHREALTIME - $began }") && break
    sleep 0.05
  done
  echo "$1 node 3, wait $2 s, $3 node 2: $result"
  [ "$1" = KILL ] || stop 3 KILL
  start 3
}

for n in 1 2 3; do start $n; done
for _ in $(seq "${ROUNDS:-3}"); do
  try KILL 0 TERM
  try KILL 5 KILL
  try STOP 0 TERM
  try STOP 15 KILL
done 2>/dev/null
