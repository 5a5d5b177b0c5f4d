#!/bin/bash
# Prints what publishing and healing get between three origin nodes that are far apart, beside plain TCP over the same links.
#
# The publisher and each node have a network namespace, with CUBIC as the default, and a link with packets of 1,500 bytes. Needs
# /dev/net/tun, and 1 GB for each title in TMPDIR, which should be in memory so that the disk is not measured.
# MBPS, TRIP (between any two), LOSSES (percent) and TITLES change the run. The argument, if any, is the roadside binary to use.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -o "$work/bin/" ./cmd/roadside ./bench/apart
printf '%5s %7s %7s %7s %5s %7s %5s %6s\n' loss 1-BBR 8-CUBIC publish share heal share late-%
for loss in ${LOSSES:-0 0.1}; do
  printf '%5s ' "$loss"
  "$work/bin/apart" -dir "$work" -roadside "$(realpath "${1:-$work/bin/roadside}")" -mbps "${MBPS:-500}" -trip "${TRIP:-60ms}" -loss "$loss" -titles "${TITLES:-12}"
done
