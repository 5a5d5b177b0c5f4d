#!/bin/bash
# Measures one access point on a router's processor, beside nginx, and then a tablet. It prints one JSON object last.
# It takes about ten minutes, as root on Debian. docs/performance/access-point.md has the method.
#
#   ROADSIDE_SOURCE=DIR   measures the programs of another checkout under the same load
#   ONLY=PATTERN          runs only the benchmarks that match, as go test -bench does
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PATH:/usr/sbin:/sbin

if ! command -v nginx >/dev/null || ! command -v tc >/dev/null; then
	apt-get update -qq >&2
	DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends nginx-light iproute2 >&2
fi

if [ -e /sys/fs/cgroup/cgroup.controllers ]; then
	echo +cpu +io > /sys/fs/cgroup/cgroup.subtree_control
	groups=("/sys/fs/cgroup/roadside-router-$$")
else
	groups=(/sys/fs/cgroup/{cpu,blkio}/"roadside-router-$$")
fi
export ROADSIDE_CGROUP=${groups[0]} ROADSIDE_DISK_CGROUP=${groups[-1]}
results=$(mktemp)
mkdir "${groups[@]}"
trap 'rmdir "${groups[@]}"; rm "$results"' EXIT

go test ./internal/offer/ap -run '^$' -bench "${ONLY:-Router}" -benchtime 1x -timeout 40m | tee "$results" >&2

# A benchmark's line has its name, its count, and then each figure before its key.
awk '/^Benchmark/ { for (i = 3; i < NF; i += 2) if ($(i + 1) ~ /^[a-z0-9_]+$/) { keys[++n] = $(i + 1); figure[$(i + 1)] = $i } }
END {
	if (figure["nginx_ms_per_mb"] && figure["full_ms_per_mb"]) {
		keys[++n] = "cpu_over_nginx"
		figure[keys[n]] = figure["full_ms_per_mb"] / figure["nginx_ms_per_mb"]
	}
	for (i = 1; i <= n; i++) printf "%s\"%s\": %g", i == 1 ? "{" : ", ", keys[i], figure[keys[i]]
	print "}"
}' "$results"
