#!/bin/bash
# Publishes 1.5 GB to three origin nodes, kills and pauses the leader, and then serves chunks from
# one core beside nginx, both over TLS.
# Needs nginx, wrk, openssl, 4 cores, and the ports 17400 to 17403.
set -euo pipefail
work=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
chmod 755 "$work"
go build -o "$work/roadside" ./cmd/roadside
cd "$work"

for t in 1 2 3 4; do
  mkdir -p "release/$t"
  head -c 375000000 /dev/urandom | split -b 3000000 -d -a 3 --additional-suffix=.bin - "release/$t/"
  {
    printf '#EXTM3U\n#EXT-X-TARGETDURATION:4\n'
    for f in "release/$t"/*.bin; do printf '#EXTINF:4,\n%s\n' "${f##*/}"; done
    echo '#EXT-X-ENDLIST'
  } >"release/$t/index.m3u8"
done
sync

./roadside init >/dev/null
export ROADSIDE_ORIGIN=127.0.0.1:17400,127.0.0.1:17401,127.0.0.1:17402
# wrk shows no certificate, so the catalogue is open.
up() {
  ./roadside origin --peers $ROADSIDE_ORIGIN --listen "127.0.0.1:$((17399 + $1))" --node "$1" --data "origin$1" --open-catalogue --log-level error >/dev/null &
  pids[$1 - 1]=$!
}
for n in 1 2 3; do up $n; done
./roadside titles >/dev/null
start=$(date +%s%N)
./roadside publish release >/dev/null 2>&1
echo "publish: $((1500000000000 / ($(date +%s%N) - start))) MB/s"

# leader prints the leader's number, as node $1 has it. Only a working leader answers for status.
leader() {
  curl -sf -m 0.3 --cacert keys/bundle.pem --cert keys/operator.pem "https://127.0.0.1:$((17399 + $1))/v1/status" |
    grep -Eo '"origin[0-9]","url":"[^"]*","leader":true' | cut -c 8
}
for signal in KILL STOP KILL STOP; do
  until old=$(leader 1) && [ "$(leader 2)$(leader 3)" = "$old$old" ]; do sleep 0.1; done
  start=$(date +%s%N)
  kill -$signal "${pids[old - 1]}"
  until new=$(leader $((old % 3 + 1))) && [ "$new" != "$old" ]; do sleep 0.02; done 2>/dev/null
  echo "new leader after $signal: $((($(date +%s%N) - start) / 1000000)) ms"
  if [ $signal = KILL ]; then up "$old"; else kill -CONT "${pids[old - 1]}"; fi
  sleep 1
done

mkdir -p www/v1/chunks
sha256sum release/1/*.bin | while read -r hash file; do ln "$file" "www/v1/chunks/$hash"; done
cat >chunks.lua <<END
local hashes, i = {$(find www -type f -printf '"%f",')}, 0
request = function() i = i + 1; return wrk.format("GET", "/v1/chunks/" .. hashes[i % #hashes + 1]) end
done = function(s) print(string.format("%.1f Gbps, %d errors", s.bytes * 8 / s.duration / 1000, s.errors.status + s.errors.read)) end
END
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem 2>/dev/null
cat >nginx.conf <<END
daemon off; worker_processes 1; pid $work/nginx.pid; events {}
http {
  access_log off; sendfile on; output_buffers 2 256k; keepalive_requests 1000000;
  server {
    listen 127.0.0.1:17403 ssl; root $work/www;
    ssl_certificate $work/cert.pem; ssl_certificate_key $work/key.pem;
    ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  }
}
END
taskset -c 0 nginx -e stderr -c "$work/nginx.conf" &
pids+=($!)
taskset -a -p -c 0 "${pids[0]}" >/dev/null
sleep 2
for server in roadside:17400 nginx:17403; do
  echo "${server%:*} on one core: $(taskset -c 1-3 wrk -t 3 -c 32 -d 5 -s chunks.lua "https://127.0.0.1:${server#*:}" | tail -n 1)"
done
