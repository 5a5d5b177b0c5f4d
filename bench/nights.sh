#!/bin/bash
# Runs NIGHTS street releases (7 by default), 24 hours apart, each from the placement that the last one left. For each it prints what
# was moved and put off, when half of its gain was active, how much backhaul idled,
# and the next evening's viewing_loss beside that of a plan from nothing.
#
#	bench/nights.sh bin/roadside DIR night [flags of roadside city]
#	bench/nights.sh bin/roadside DIR day --aps 400 --titles 8000 --disk-share 0.0075
#
# "day" simulates all 24 hours. "night" simulates only the ten hours after each release, and takes the other
# fourteen to fill nothing. Results that DIR already has are kept, so a run that was stopped goes on.
set -euo pipefail
roadside=$1 dir=$2 part=$3
shift 3
case $part in
night) span=(--kind release --scored 36000) ;;
day) span=(--kind day --scored 10200) ;;
*) echo "the third argument is night or day, not $part" >&2 && exit 2 ;;
esac
mkdir -p "$dir"

# run NAME SCENARIO [flags of roadside sim]
run() {
	[ -f "$dir/$1.json" ] && return
	"$roadside" sim "$dir/$2" --json --stop-with-viewers "${@:3}" >"$dir/$1.part"
	mv "$dir/$1.part" "$dir/$1.json"
}

from=()
for n in $(seq "${NIGHTS:-7}"); do
	[ -d "$dir/$part$n" ] || "$roadside" city "$dir/$part$n" --street --night "$n" --warmup 600 "${span[@]}" "$@" >/dev/null
	run "$part$n" "$part$n" "${from[@]}" --out "$dir/$part$n.placement"
	from=(--from "$dir/$part$n.placement")

	[ -d "$dir/evening$n" ] || "$roadside" city "$dir/evening$n" --street --night "$n" --warmup 900 --scored 400 "$@" >/dev/null
	run "after-$part$n" "evening$n" --released "${from[@]}"
	run "fresh$n" "evening$n" --released

	python3 - "$n" "$dir/$part$n.json" "$dir/after-$part$n.json" "$dir/fresh$n.json" <<'PY'
import json, sys
run, after, fresh = (json.load(open(path)) for path in sys.argv[2:])
tb = lambda key: run[key] / 1e12
steps = [p for p in run["placements"] if "miss_share" in p]
half = (run["release_miss_share"] + steps[-1]["miss_share"]) / 2
minutes = next(p["active_s"] - 600 for p in steps if p["miss_share"] <= half) / 60
print(f"release {sys.argv[1]}: {(run['rollout_s'] or float('nan')) / 3600:.2f} h, moved {tb('fill_bytes') - tb('rest_bytes'):.1f} TB,",
      f"put off {tb('deferred_bytes'):.1f}, then moved {tb('rest_bytes'):.1f}, backlog {tb('backlog_bytes'):.1f};",
      f"half of the gain after {minutes:.0f} min; idle {run['idle_backhaul_share']:.1%}, {run['idle_wanting_share']:.1%} where copies are wanted;",
      f"violations {run['violations']}; evening {after['viewing_loss']:.4f}, from nothing {fresh['viewing_loss']:.4f}")
PY
done
