#!/bin/bash
# Measures three origin nodes at the real catalogue's counts, with tiny chunks: a restart, a night's publishing and
# purging, and a year of such nights. It needs Go, Linux and 15 GB of disk, and prints one JSON object last.
# docs/performance/origin.md has the method and the results.
#
#   TITLES=8000 NIGHTLY=1500 NIGHTS=365   the size
#   CHUNKS=1116 PER_PACK=1116             the chunks in each of a film's five tracks, and in an upload
#   PHASES="restart night year"           what to measure. With "backup" too, it times one before the night and one after
#   ROADSIDE=path                         a program to measure, in place of this checkout's. The year needs --keep-receipts
#   PORT=17420                            the first of six
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -o "$work/bin/" ./cmd/roadside ./bench/year
"$work/bin/year" -dir "$work" -roadside "${ROADSIDE:-$work/bin/roadside}" -port "${PORT:-17420}" -phases "${PHASES:-restart night year}" \
	-titles "${TITLES:-8000}" -nightly "${NIGHTLY:-1500}" -nights "${NIGHTS:-365}" -chunks "${CHUNKS:-1116}" -per-pack "${PER_PACK:-1116}" ||
	{
		tail -n 10 "$work"/*/origin?.log >&2
		exit 1
	}
