#!/bin/bash
# Compares one tablet daemon for a bus's seats with one for each seat, on the same radio and modem. It takes 12 minutes.
#
#   bench/seats.sh [ROWS [TABLET]]    ROWS is a pattern such as parked or gaps/seats=24, and TABLET a roadside-tablet binary
#
# Its files take 3 GB in TMPDIR. docs/vehicle.md has the figures.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export TMPDIR=$work ROADSIDE_TABLET=${2:-$work/roadside-tablet}
[ $# = 2 ] || CGO_ENABLED=0 go build -o "$ROADSIDE_TABLET" ./cmd/roadside-tablet
go test -c -o "$work/bench" ./test/bus
"$work/bench" -test.run '^$' -test.bench "Bus/${1:-.}" -test.benchtime 1x 2>&1 | grep -E '^(Benchmark|FAIL|PASS)|Error'
