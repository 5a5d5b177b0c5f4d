#!/bin/bash
# Prints what fills and relays get of a backhaul, beside one plain TCP download of as many bytes, for each rate and round trip.
#
# Each run has a network namespace of its own, with CUBIC and Linux's usual buffer limits. Needs root, for /dev/net/tun.
# RATES (Mbps), TRIPS (ms), WAYS and LASTING (seconds of the link that each run moves) change the grid.
# The argument, if any, is the roadside-ap binary to use.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export TMPDIR=$work ROADSIDE_AP=${1:-$work/roadside-ap} LOG_LEVEL=${LOG_LEVEL:-error}
[ $# = 1 ] || CGO_ENABLED=0 go build -o "$ROADSIDE_AP" ./cmd/roadside-ap
go test -c -o "$work/bench" ./internal/offer/ap

run() {
  CELL="$1 $2 ${LASTING:-60}" unshare --net sh -c 'echo 4096 131072 6291456 >/proc/sys/net/ipv4/tcp_rmem && exec "$@"' - \
    timeout $((6 * ${LASTING:-60} + 30)) "$work/bench" -test.run '^$' -test.bench "BackhaulCell/$3" -test.benchtime 1x >"$work/$1-$2-$3" && [ "$LOG_LEVEL" = error ] || cat "$work/$1-$2-$3" >&2
}

figure() { grep -oP "[0-9.]+(?= $2)" "$work/$1" || echo 0; }

printf '%5s %5s %-11s %7s %9s %10s\n' Mbps ms way got of-plain cpu-ms/MB
for rate in ${RATES:-5 20 100}; do
  for trip in ${TRIPS:-10 60 250}; do
    for way in plain ${WAYS:-fill origin neighbours}; do run "$rate" "$trip" "$way" & done
    wait
    plain=$(figure "$rate-$trip-plain" Mbps)
    for way in plain ${WAYS:-fill origin neighbours}; do
      got=$(figure "$rate-$trip-$way" Mbps)
      printf '%5s %5s %-11s %7.1f %9.2f %10.1f\n' "$rate" "$trip" "$way" "$got" "$(awk "BEGIN { print $got / $plain }")" "$(figure "$rate-$trip-$way" cpu-ms/MB)"
    done
  done
done
