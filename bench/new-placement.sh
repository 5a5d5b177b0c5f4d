#!/bin/bash
# Times how long after each activation a tablet forecasts from the new placement. The tablet stands
# still, which is the worst case: one that moves also asks at each access point. It needs roadside,
# ffmpeg and jq on PATH, and a new, empty working folder. docs/performance/control-plane.md has the results.
set -euo pipefail
export ROADSIDE_ORIGIN=127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402
trap 'kill -KILL $(jobs -p)' EXIT

# package FOLDER SECONDS
package() {
	mkdir "$1"
	ffmpeg -v error -f lavfi -i "testsrc=size=96x54:rate=5,noise=alls=60:allf=t" -t "$2" -pix_fmt yuv420p -b:v 200k -g 20 \
		-f hls -hls_time 4 -hls_playlist_type vod "$1/index.m3u8"
}

# logged MESSAGE NUMBER FILE... waits for a message about a placement, and prints its time.
logged() {
	local time=
	while [ -z "$time" ]; do
		sleep 0.2
		time=$(cat "${@:3}" | jq -Rr --arg msg "$1" --arg number "$2" \
			'fromjson? | select(.msg == $msg and "\(.number.era).\(.number.serial)" == $number) | .time')
	done
	date -d "$time" +%s.%N
}

package film 1200
package trailer 8
roadside init >/dev/null
for n in 1 2 3; do
	roadside origin --peers "$ROADSIDE_ORIGIN" --node $n --data origin$n --log-json 2>origin$n.log &
done
for n in 1 2 3; do
	token=$(roadside aps add ap$n --lon 0.00$n --lat 0.001 --storage-gb 1)
	roadside ap --dir ap$n --listen 127.0.0.1:741$n --origin "$ROADSIDE_ORIGIN" --trust keys/bundle.pem --token "$token" --storage-gb 1 2>ap$n.log &
done
roadside publish film >/dev/null
roadside status --wait >/dev/null

# With room for only a part of the film, the tablet always has more to ask for.
roadside tablet --bundle keys/bundle.pem --gateway 127.0.0.1:7411 --tablet-gb 0.004 --spool spool --log-json --log-level debug 2>tablet.log &
sleep 1
ffmpeg -nostdin -v error -re -i http://127.0.0.1:7480/titles/film/index.m3u8 -f null - &

for n in $(seq "${PLACEMENTS:-6}"); do
	sleep $((n * 3))
	before=$(roadside status --json | jq -r .active.number)
	roadside publish trailer --name trailer$n >/dev/null
	number=$before
	while [ "$number" = "$before" ]; do number=$(roadside status --json --wait | jq -r .active.number); done
	active=$(logged "placement active" "$number" origin?.log)
	guided=$(logged "forecasting from a new placement" "$number" tablet.log)
	jq -nc "{placement: \"$number\", seconds: (($guided - $active) * 10 | round / 10)}"
done
