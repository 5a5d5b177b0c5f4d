#!/bin/bash
# Drives 128 GB tablets from empty through whole street days, each of which begins with a release. After each day it
# prints what a tablet wrote, and how much of a full stock's gain over 2 GB tablets the next evening has.
#
#	bench/stocks.sh bin/roadside DIR DAYS --aps 80 --titles 8000 --disk-share 0.0075
#
# Results that DIR already has are kept, so a run that was stopped goes on.
set -euo pipefail
roadside=$1 dir=$2 days=$3
shift 3
mkdir -p "$dir"

# city NAME [flags of roadside city] makes NAME-2 and NAME-128.
city() {
	[ -d "$dir/$1-128" ] && return
	"$roadside" city "$dir/$1-2" --street "${@:2}" >/dev/null
	cp -r "$dir/$1-2" "$dir/$1-128"
	jq '.tablet_gb *= 64' "$dir/$1-2/city.json" >"$dir/$1-128/city.json"
}

# run NAME SCENARIO [flags of roadside sim]
run() {
	[ -f "$dir/$1.json" ] && return
	"$roadside" sim "$dir/$2" --json --stop-with-viewers "${@:3}" >"$dir/$1.part"
	mv "$dir/$1.part" "$dir/$1.json"
}

small=() large=(--empty-stocks)
for n in $(seq "$days"); do
	city "day$n" --night "$n" --kind day --warmup 600 --scored 10200 "$@"
	city "evening$n" --night "$n" --warmup 900 --scored 3600 "$@"
	run "day$n-2" "day$n-2" "${small[@]}" --out "$dir/day$n-2.placement" &
	run "day$n-128" "day$n-128" "${large[@]}" --out "$dir/day$n-128.placement" --stocks-out "$dir/day$n.stocks"
	wait $!
	small=(--from "$dir/day$n-2.placement")
	large=(--from "$dir/day$n-128.placement" --stocks-from "$dir/day$n.stocks")
	run "after$n-2" "evening$n-2" --released "${small[@]}"
	run "after$n-128" "evening$n-128" --released "${large[@]}"
	run "fresh$n-2" "evening$n-2" --released
	run "fresh$n-128" "evening$n-128" --released

	jq -rs --arg n "$n" 'map(.viewing_loss) as $loss | .[0].stock as $stock |
		"day \($n): wrote \($stock.written_bytes / 1e9 | round) GB, at most \($stock.most_written_bytes / 1e9 | round);" +
		" \(100 * $stock.held_share | round)% full; evening losses \($loss[1:] | map(1e4 * . | round / 1e4));" +
		" \(100 * ($loss[1] - $loss[2]) / ($loss[3] - $loss[4]) | round)% of the gain"' \
		"$dir/day$n-128.json" "$dir"/{after,fresh}"$n"-{2,128}.json
done
