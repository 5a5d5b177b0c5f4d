#!/bin/bash
# Fills empty boxes from one site, and prints their rate as a share of the link that binds. It needs root, and room for the
# films three times and once more for each further box. The origin, the site and the boxes each have a network namespace.
#
#	bench/depot.sh bin/roadside DIR RADIO_MBPS BACKHAUL_MBPS SITE_GB [BOXES]
#
# There are 3 GB of films in chunks of 3 MB. So a SITE_GB of 4 holds them all, and 0.3 a tenth, as 200 GB do of 2 TB.
# DIR keeps the logs. CONGESTION may name TCP's algorithm.
set -euo pipefail
roadside=$(realpath "$1") dir=$2 radio=$3 backhaul=$4 site_gb=$5 boxes=${6:-1}
films=10 chunks=100 chunk_bytes=3000000 net=depot-$$
mkdir -p "$dir" && cd "$dir"
trap 'kill $(jobs -p) 2>/dev/null; wait; for n in origin site box; do ip netns del $net-$n; done; rm -rf box*/ site film origin keys' EXIT

for n in origin site box; do
	ip netns add $net-$n
	ip -n $net-$n link set lo up
	ip netns exec $net-$n sysctl -qw net.ipv4.tcp_congestion_control="${CONGESTION:-cubic}" 2>/dev/null || true
done
# join NAME SUBNET MBPS links a namespace to the site's.
join() {
	ip -n $net-site link add "$1" type veth peer name site netns "$net-$1"
	ip -n $net-site addr add "10.$2.0.1/24" dev "$1"
	ip -n "$net-$1" addr add "10.$2.0.2/24" dev site
	for end in "site $1" "$1 site"; do
		ip -n "$net-${end% *}" link set "${end#* }" up
		tc -n "$net-${end% *}" qdisc add dev "${end#* }" root tbf rate "$3mbit" burst 256k latency 20ms
	done
}
join origin 1 "$backhaul"
join box 2 "$radio"
export ROADSIDE_ORIGIN=10.1.0.2:7400
operator() { ip netns exec $net-origin "$roadside" "$@"; }

"$roadside" init >/dev/null
ip netns exec $net-origin "$roadside" origin --listen $ROADSIDE_ORIGIN --data origin >origin.log 2>&1 &
until operator status >/dev/null 2>&1; do sleep 0.2; done
for film in $(seq $films); do
	mkdir -p film
	printf '#EXTM3U\n#EXT-X-TARGETDURATION:4\n' >film/index.m3u8
	for i in $(seq $chunks); do
		(printf x && head -c $((chunk_bytes - 1)) /dev/urandom) >"film/$i.bin"
		printf '#EXTINF:4,\n%s.bin\n' "$i" >>film/index.m3u8
	done
	echo '#EXT-X-ENDLIST' >>film/index.m3u8
	operator publish film --name "film$film" >/dev/null 2>&1
done

token=$(operator aps add depot --lon 0 --lat 0 --storage-gb "$site_gb" --backhaul-mbps "$backhaul" | awk 'END {print $NF}')
ip netns exec $net-site "$roadside" ap --dir site --origin $ROADSIDE_ORIGIN --trust keys/bundle.pem --token "$token" --listen :7410 \
	--storage-gb "$site_gb" --backhaul-mbps "$backhaul" ${SITE_FLAGS:-} 2>site.log &
# The site has filled its share once its folder has stopped growing.
for ((size = 0, last = -1; size != last || size < 100000000; )); do
	sleep 4
	last=$size size=$(du -sb site 2>/dev/null | cut -f1) || true
done

for box in $(seq "$boxes"); do
	ip netns exec $net-box "$roadside" tablet --bundle keys/bundle.pem --gateway 10.2.0.1:7410 --listen "127.0.0.1:$((7480 + box))" \
		--spool "box$box" --tablet-gb 2000 >/dev/null 2>"box$box.log" &
done
held() { (find box*/stock -name '*.stock' 2>/dev/null || true) | wc -l; }
while (($(held) == 0)); do sleep 0.05; done
began=$EPOCHREALTIME until=$((SECONDS + ${LONGEST:-120}))
while (($(held) < boxes * films * chunks && SECONDS < until)); do sleep 0.25; done
awk -v chunks="$(held)" -v bytes=$chunk_bytes -v began="$began" -v now="$EPOCHREALTIME" -v radio="$radio" 'BEGIN {
	mbps = chunks * bytes * 8 / 1e6 / (now - began)
	printf "%d chunks in %.1f s: %.0f Mbps, which is %.2f of what TCP can carry on the radio\n", chunks, now - began, mbps, mbps / radio / 0.956
}'
echo "in each box: $(for box in box*/; do find "$box" -name '*.stock' | wc -l; done | sort -n | xargs)"
