#!/bin/bash
# Measures useful work against offered load, at an origin that is short of processor time. Three voters share the first
# of this script's cores, and real tablets and sites have the rest: give it six or more. It needs Go and taskset, takes
# about four minutes, and prints a JSON object for each overload. docs/performance/origin.md has the results.
#
#   crowd.sh [-fault kill|release] [-kept TABLETS] [-times "2 4 10"] [-port 17420]
#   ROADSIDE=path   a program to measure, with roadside-ap beside it, in place of this checkout's
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/city"
(cd "$(dirname "$0")/.." && go build -o "$work/" ./cmd/roadside ./cmd/roadside-ap ./bench/crowd)
IFS=, read -ra ranges < <(taskset -cp $$ | sed 's/.*: //')
mapfile -t cores < <(for range in "${ranges[@]}"; do seq "${range%-*}" "${range#*-}"; done)
others=$(IFS=, && echo "${cores[*]:1}")
taskset -c "$others" "$work/crowd" -roadside "${ROADSIDE:-$work/roadside}" -dir "$work/city" -core "${cores[0]}" "$@"
