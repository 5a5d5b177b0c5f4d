#!/bin/bash
# Floods three origin nodes of one core each for 20 s: 1,000 clients a node ask for a 3 MB chunk, on
# a new connection each time. Meanwhile it times /readyz, which needs etcd's majority, on connections
# opened before. The catalogue is open, since wrk shows no credential.
# Needs roadside, wrk, curl and jq on PATH, and the ports 17420 to 17422.
set -euo pipefail
work=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
cd "$work"
roadside init >/dev/null
ports=(17420 17421 17422)
export ROADSIDE_ORIGIN=127.0.0.1:17420,127.0.0.1:17421,127.0.0.1:17422
for n in 1 2 3; do
  GOMAXPROCS=1 roadside origin --open-catalogue --peers $ROADSIDE_ORIGIN --node $n --data "origin$n" >>log 2>&1 &
done
mkdir film
head -c 3000000 /dev/urandom >film/0.bin
printf '#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.bin\n#EXT-X-ENDLIST\n' >film/index.m3u8
roadside publish film >/dev/null
until [ "$(roadside nodes | grep -c 'true .*serving')" = 3 ]; do sleep 0.3; done

probes=() floods=()
for port in "${ports[@]}"; do
  curl -s --cacert keys/bundle.pem --rate 5/s -o /dev/null -w '%{json}\n' "https://127.0.0.1:$port/readyz?[1-100000]" >"probe$port" &
  probes+=($!)
done
sleep 1
for port in "${ports[@]}"; do
  wrk -t1 -c1000 -d20s -H 'Connection: close' "https://127.0.0.1:$port/v1/chunks/$(sha256sum <film/0.bin | cut -d ' ' -f 1)" >"flood$port" &
  floods+=($!)
done
wait "${floods[@]}"
kill "${probes[@]}"
chunks=$(awk '/requests in/ { n += $1 } /Non-2xx/ { n -= $NF } END { print n }' flood*)
cat probe* | jq -Rc 'fromjson?' | jq -sc --argjson chunks "$chunks" '
  {probes: length, not_ready: map(select(.http_code != 200)) | length, slowest_s: map(.time_total) | max, chunks: $chunks}'
