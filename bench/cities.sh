#!/bin/bash
# Writes the suite of small, unlike cities on which the tablet's policy is developed. Each is as crowded as the
# centre of the real one, has the whole catalogue, and simulates in about a processor minute.
# The cities whose names begin with "held" are kept out of all fitting.
#
#	bench/cities.sh bin/roadside DIR
set -euo pipefail
roadside=$1 dir=$2
mkdir -p "$dir"
city() {
	local name=$1
	shift
	"$roadside" city "$dir/$name" --aps 400 --vehicles 2200 --titles 8000 --disk-share 0.0075 --warmup 700 --scored 500 --seed 2 "$@" >/dev/null
}
city plain --vehicles 1700
city street --street
city jam --street --kind rush --vehicles 2400 --jam-share 0.7 --warmup 500 --scored 700
city unseen-jam --street --kind rush --vehicles 2400 --jam-share 0.7 --warmup 500 --scored 700 --unseen-jam --layout radial
city short-rides --street --ride 300 --layout grid
city standing --street --standing 0.3 --vehicles 1800
city no-history --street --history 1 --known-routes 0
city thin-cellular --street --cellular-mbps 6 --district-mbps 300 --no-cellular 0.1
city held-ample --street --seed 3 --vehicles 1500 --cellular-mbps 100 --district-mbps 10000 --layout radial
city held-slow-join --street --seed 4 --join 6 --vehicles 1800 --layout grid
city held-rungs --street --seed 5 --rungs 1,0.6,0.15
city held-power-cut --street --seed 6 --kind powercut --gaps 0.1
