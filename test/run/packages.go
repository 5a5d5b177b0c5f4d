package main

import (
	"slices"
	"strings"
)

// A set names packages by their folders. A name that ends in a slash stands for all below it too.
type set []string

func (s set) has(dir string) bool {
	return slices.ContainsFunc(s, func(name string) bool {
		return dir == name || strings.HasSuffix(name, "/") && strings.HasPrefix(dir+"/", name)
	})
}

var (
	// daemons hold real nodes, in the test's own process, to real deadlines.
	daemons = set{"internal/offer/ap", "internal/rollout/fleet", "internal/keep/origin", "tablet"}
	// towns do so with many processes.
	towns = set{"internal/lab/demo", "internal/lab/drill", "internal/lab/field", "test/bus", "test/disks", "test/outside", "test/players"}
	// split packages run one test to a process.
	split = slices.Concat(daemons, towns)
	// raced packages run under the race detector: the daemons, and the parts that they share between goroutines.
	raced = slices.Concat(daemons, set{
		"tablet/internal/",
		"internal/api/apapi", "internal/api/fleetapi", "internal/api/multiplex", "internal/api/originapi", "internal/api/trust",
		"internal/api/wire", "internal/keep/backup", "internal/keep/logbook", "internal/keep/blob", "internal/keep/origin/", "internal/offer/agent",
		"internal/offer/store", "internal/rollout/console",
	})
	// onDisk packages test how files are stored, so theirs are on a real disk. The others' are in memory, where one
	// test's writes can't stall another's syncs.
	onDisk = set{"internal/base/", "internal/keep/blob/", "internal/offer/disk", "internal/offer/store", "internal/lab/field"}
	// encoding packages run a second time, with the newest ffmpeg.
	encoding = set{"internal/publish/"}
	// computing packages keep cores busy and have no deadlines, so they give way to the others.
	computing = set{
		"internal/fetch", "internal/keep/origin/member/admit", "internal/media/", "internal/model/", "internal/plan/",
		"internal/rollout", "internal/scenario/", "internal/sim/",
	}
)
