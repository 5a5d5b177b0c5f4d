#!/bin/bash
# Times a view's start over cellular of 24 and 2 Mbps, beside a cold download of the smallest chunk.
#
# Needs root, for /dev/net/tun. The argument, if any, is the roadside-tablet binary to use.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export PATH=$PATH:/usr/sbin:/sbin TMPDIR=$work ROADSIDE_TABLET=${1:-$work/roadside-tablet}
[ $# = 1 ] || CGO_ENABLED=0 go build -o "$ROADSIDE_TABLET" ./cmd/roadside-tablet
go test -c -o "$work/bench" ./test/start
unshare --net "$work/bench" -test.run '^$' -test.bench Start -test.benchtime 1x
