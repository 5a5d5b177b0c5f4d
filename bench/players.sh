#!/bin/sh
# Long rides in real players. It needs ffmpeg, nginx and chromium.
#
#   bench/players.sh licensed          a clear film and two under cbcs, among access points and through a tunnel
#   bench/players.sh traces LOG...     recorded roads, directly and through a tablet
#
# A LOG is a drive from Download/Driving in github.com/uccmisl/5Gdataset. Of each, the poorest three minutes are ridden that
# begin with a signal and carry the smallest rung on average. FORM=ts or unaligned has players choose the rungs themselves.
set -eu
if [ "$1" = licensed ]; then
	exec go test -v -run - -bench Licensed -benchtime 1x -timeout 20m ./test/players
fi
shift
roads=$(mktemp -d)
trap 'rm -r "$roads"' EXIT
python3 - "$roads" "$@" <<'END'
import csv, os, sys

SECONDS, LEAST_MEAN, LEAST_START = 180, 1.0, 0.5
for log in sys.argv[2:]:
    with open(log) as f:  # Between downloads the phone is idle, and measures nothing.
        by_second = {row["Timestamp"]: int(row["DL_bitrate"]) / 1000 for row in csv.DictReader(f) if row["State"] == "D"}
    mbps = list(by_second.values())
    stretches = [mbps[at : at + SECONDS] for at in range(len(mbps) - SECONDS)]
    playable = [s for s in stretches if sum(s) >= LEAST_MEAN * SECONDS and min(s[:5]) >= LEAST_START]
    with open(os.path.join(sys.argv[1], os.path.basename(log)), "w") as f:
        print(*min(playable, key=lambda s: sum(min(rate, 6) for rate in s)), sep="\n", file=f)
END
go test -v -run - -bench Traces -benchtime 1x -timeout 20m ./test/players -traces "$roads/*" -form "${FORM:-cut}"
