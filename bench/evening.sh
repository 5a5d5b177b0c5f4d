#!/bin/bash
# Runs a small worst evening on the shipped programs with 3 MB chunks, and in the simulator. docs/performance/drills.md has the results.
#
#   evening.sh clean|rough SEED FOLDER [FLAGS OF roadside drill]
#
# It needs what an unscaled drill does, and the three programs in one folder on PATH. FOLDER should be in memory, with 1.2 GB for each site.
# SITES sets the town's size. "--programs DIR" runs an earlier release in the same town.
set -euo pipefail
links=$1 seed=$2 work=$3
shift 3
mkdir -p "$work"
sites=${SITES:-16} thin=false
[ "$links" = clean ] || thin=true

roadside city "$work/town" --kind worst --rough=$thin --seed "$seed" --aps "$sites" --vehicles $((6 * sites)) \
	--titles 12 --chunks 50 --disk-share 0.0834 --tablet-gb 0.06 --warmup 25 --scored 225 >&2
roadside sim "$work/town" --json >"$work/sim.json"
status=0
roadside drill "$work/town" --unscaled --links "$links" --seed "$seed" --settle 0s --work "$work/run" \
	--json --log "$work/transfers.csv" "$@" >"$work/drill.json" || status=$?

python3 - "$work" <<'END'
import json, sys
for run in "drill", "sim":
    with open(f"{sys.argv[1]}/{run}.json") as file:
        result = json.load(file)
    keys = "viewing_loss stall_share cellular_load broken_admissions violations wrong_chunks late_packet_share".split()
    print(run, *(f"{key}={result[key]:.4g}" for key in keys if key in result))
END
exit $status
