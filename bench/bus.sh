#!/bin/bash
# Simulates one bus line with twenty seats on each bus's box, for each size of its disk. The stocks start full, as after nights in a depot.
#
#	bench/bus.sh bin/roadside DIR --gtfs buses.zip --line T9 [more flags of roadside import]
#
# GB may list other sizes, and SEEDS other draws of the viewing and the signals. DIR keeps the scenarios and the results.
set -euo pipefail
roadside=$1 dir=$2
shift 2
mkdir -p "$dir"
printf 'GB\tseed\tloss\tlate\tstall\tsmaller\tcellular\tstart_p99_s\n'
for gb in ${GB:-2 256 1000}; do
	for seed in ${SEEDS:-1 2 3}; do
		name=$dir/$gb-$seed
		echo "{\"tablet_gb\": $gb}" >"$name.physics"
		[ -d "$name" ] || "$roadside" import "$name" --seats 20 --physics "$name.physics" --seed "$seed" "$@" >"$name.notes"
		"$roadside" sim "$name" --json >"$name.json"
		jq -r --arg name "$gb	$seed" '[.viewing_loss, .late_share, .stall_share, .reduced_share, .cellular_load, .start_wait_p99_s] |
			$name + "\t" + (map(. * 1e4 | round / 1e4) | @tsv)' "$name.json"
	done
done
