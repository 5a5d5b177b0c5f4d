#!/bin/bash
# Publishes to three origin nodes on SeaweedFS, which runs as six processes with two synced copies of everything.
# Meanwhile it kills a volume server for good, the gateway for a moment, and an origin node ROUNDS times (default 9).
# It then reads every acknowledged title, and counts the requests of a node's start. It needs weed and curl.
#
#   OLD=path   a program that the nodes begin with. Each node's first kill upgrades it
#   PORT=17500 the first of 40
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d) port=${PORT:-17500} chunks=3000
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
go build -o "$work/roadside" ./cmd/roadside
cd "$work"
./roadside init >/dev/null
master=127.0.0.1:$port.$((port + 20)) filer=127.0.0.1:$((port + 4)).$((port + 24)) bucket=http://127.0.0.1:$((port + 5))/roadside
export ROADSIDE_ORIGIN=127.0.0.1:$((port + 11)),127.0.0.1:$((port + 12)),127.0.0.1:$((port + 13)) XDG_CACHE_HOME=$work
export AWS_ACCESS_KEY_ID=key AWS_SECRET_ACCESS_KEY=secret

# seaweed ROLE N FLAG... starts a process on the Nth port.
seaweed() { weed -logtostderr "$1" -ip.bind=127.0.0.1 -port=$((port + $2)) -port.grpc=$((port + $2 + 20)) "${@:3}" >>weed.log 2>&1 & }
gateway() { seaweed s3 5 -filer="$filer" -port.iceberg=0 -localSocket="$work/s3.sock" -metricsIp=127.0.0.1 -metricsPort=$((port + 6)); }
s3() { curl -sf --aws-sigv4 aws:amz:us-east-1:s3 -u key:secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"; }
requests() { curl -sf "http://127.0.0.1:$((port + 6))/metrics" | awk '/^SeaweedFS_s3_request_total/ { n += $NF } END { print n }'; }
loose() { s3 "$bucket?list-type=2&prefix=v1%2Ftitles%2F" | grep -o '<Key>' | wc -l; }
healed() { [ "$(./roadside nodes 2>/dev/null | grep -c true)" = "$1" ]; }
await() { until "$@"; do sleep 0.5; done; }
origin() {
	"$2" origin --peers "$ROADSIDE_ORIGIN" --node "$1" --listen "127.0.0.1:$((port + 10 + $1))" --data "origin$1" --s3 "$bucket" >>origin.log 2>&1 &
	nodes[$1]=$!
}
crash() {
	kill -9 "$@"
	wait "$@" 2>/dev/null || true
}

publish() {
	mkdir film
	for ((film = 0; ; film++)); do
		[ ! -e enough ] || return 0
		awk -v film=$film -v chunks=$chunks 'BEGIN {
			print "#EXTM3U\n#EXT-X-TARGETDURATION:4"
			for (i = 0; i < chunks; i++) { file = "film/" i ".bin"; printf "chunk %d of %d\n", i, film > file; close(file); print "#EXTINF:4,\n" i ".bin" }
			print "#EXT-X-ENDLIST" }' >film/index.m3u8
		until ./roadside publish film --name "film$film" >/dev/null 2>>publish.log; do echo $film >>failed; done
		echo "film$film" >>acknowledged
	done
}

mkdir master filer volume{1,2,3}
seaweed master 0 -ip=127.0.0.1 -mdir=master -peers=none -defaultReplication=001 -volumeSizeLimitMB=64
for n in 1 2 3; do seaweed volume $n -ip=127.0.0.1 -dir=volume$n -master="$master" -max=40 -minFreeSpace=0; done
volume=$!
seaweed filer 4 -ip=127.0.0.1 -defaultStoreDir=filer -master="$master" -localSocket="$work/filer.sock"
gateway
door=$!
await s3 -X PUT "$bucket"
await s3 -X PUT -d probe "$bucket/probe"
echo 'fs.configure -locationPrefix=/buckets/ -fsync -replication=001 -apply' | weed shell -master="$master" -filer="$filer" >>weed.log 2>&1
for n in 1 2 3; do origin $n "${OLD:-./roadside}"; done
await healed 3

touch acknowledged failed
publish &
publisher=$!
for ((round = 0; round < ${ROUNDS:-9}; round++)); do
	sleep 10
	for n in 1 2 3; do kill -0 "${nodes[n]}" 2>/dev/null || origin $n ./roadside; done # As its unit would, if it began without the bucket.
	sleep 5
	crash "${nodes[round % 3 + 1]}"
	origin $((round % 3 + 1)) ./roadside
	[ $round != 4 ] || crash $volume
	if [ $round = 6 ]; then crash $door && gateway; fi
done
touch enough
wait $publisher
titles=$(wc -l <acknowledged)
until [ "$(loose)" -le $((2 * titles)) ]; do sleep 1; done # A commit that failed may leave a manifest.

crash "${nodes[@]}"
before=$(requests)
for n in 1 2 3; do origin $n ./roadside; done
await healed 3
echo "a start of three nodes on $((titles * chunks)) chunks: $((($(requests) - before) / 3)) requests each"
./roadside backup saved
./roadside titles | awk '{ print $1 }' >listed
echo "$titles titles acknowledged, $(grep -cvxFf listed acknowledged) lost; $(wc -l <failed) publishes were run again"
