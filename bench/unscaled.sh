#!/bin/bash
# Runs an unscaled drill, and from time 0 holds each access point to a quarter of a core, as on a router.
#
#   unscaled.sh SCENARIO [FLAGS OF roadside drill]
#
# It needs root, and the three programs in one folder on PATH.
set -euo pipefail
groups=/sys/fs/cgroup/cpu
if [ -e /sys/fs/cgroup/cgroup.controllers ]; then
	groups=/sys/fs/cgroup
	echo +cpu > $groups/cgroup.subtree_control
fi
log=$(mktemp)
roadside drill "$@" --unscaled --json 2> >(tee "$log" >&2) &
drill=$!
trap 'kill $drill 2>/dev/null && wait $drill; rm "$log"; rmdir $groups/roadside-unscaled-$$-*' EXIT

descendants() {
	for child in $(pgrep -P "$1"); do echo "$child" && descendants "$child"; done
}

hold() {
	local group=$groups/roadside-unscaled-$$-$1
	mkdir "$group"
	if [ -e "$group/cpu.max" ]; then
		echo 5000 20000 > "$group/cpu.max"
	else
		echo 20000 > "$group/cpu.cfs_period_us"
		echo 5000 > "$group/cpu.cfs_quota_us"
	fi
	echo "$1" > "$group/cgroup.procs"
}

until grep -q msg=driving "$log"; do
	kill -0 $drill
	sleep 0.1
done
for process in $(descendants $drill); do
	if grep -qsx roadside-ap "/proc/$process/comm"; then hold "$process"; fi
done
wait $drill
