package admit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/sim/faultsim/overlay"
)

// A bug is one edit to the rule, which exists only in the build of its search.
type bug struct {
	name, file, from, to string
	breach               breach
}

// pastBugs were once in the rule.
var pastBugs = []bug{
	{
		"two of three start on each other's word", "start.go",
		"v.Self.Trusted && len(v.Absent)", "len(v.Absent)", titleLost,
	},
	{
		"marks alone show a rollback", "report.go",
		"return !r.Links.Behind() ||", "return true ||", titleLost,
	},
	{
		"a node that keeps failing to start stands aside", "start.go",
		"return !v.lost(node) }", "return !v.lost(node) && !node.Suspect }", titleLost,
	},
	{
		"marks are compared across a restore", "view.go",
		"witness.Founding.Same(node.Founding) && ", "", noService,
	},
	{
		"logs are compared across a restore", "view.go",
		"|| v.superseded(node) ||", "||", noService,
	},
	{
		"a late founder starts at once", "start.go",
		"sources, known := v.sources()\n\tif !known {", "sources, known := v.sources()\n\tif !known && v.Self.Phase != Pledged {", titleLost,
	},
	{
		"any node that is left will do for a salvage", "reason.go",
		"best := newest(", "best := slices.Clip(", harmfulAdvice,
	},
	{
		"a read shows that a majority of five is at work", "start.go",
		"return nodes > 3", "return false", titleLost,
	},
}

// otherBugs each take out one more of its parts. They are planted only with -full.
var otherBugs = []bug{
	{
		"a cluster is founded in one step", "start.go",
		"if len(late) > 0 {", "if false {", noService,
	},
	{
		"no pair is made", "pair.go",
		"v.Gone || other.countsOn(v.Self)", "false", restartCosts,
	},
	{
		"a promise vouches as a seal does", "pair.go",
		"r.Links.Stage == Sealed && r.countsOn(other)", "r.countsOn(other)", titleLost,
	},
	{
		"a node seals without its partner's promise", "pair.go",
		"len(partner) > 0 && partner[0].countsOn(v.Self)", "len(partner) > 0", titleLost,
	},
	{
		"a node leaves its pair unreleased", "pair.go",
		"if released || partnerStopped {", "if released || partnerStopped || len(third) > 0 {", titleLost,
	},
	{
		"a node answers lookups on its promise alone", "pair.go",
		"if v.Self.Links.Stage == Sealed {", "if v.Self.Links.Stage != Single {", titleLost,
	},
	{
		"the older of two logs answers lookups", "pair.go",
		" && v.Self.Log.compare(other.Log) >= 0", "", titleLost,
	},
	{
		"a log that may have been rolled back is compared for a lookup", "pair.go",
		"node.Running && !node.Links.Behind() && !v.lost(node)", "!v.lost(node)", titleLost,
	},
	{
		"only a seal lets a node answer lookups", "pair.go",
		"return apart && ", "return false && apart && ", noLookups,
	},
	{
		"a node gives up its seal when the third is back", "pair.go",
		"if partnerLeaves || partnerStopped {", "if partnerLeaves || len(third) > 0 {", noLookups,
	},
	{
		"a node that starts may vote in a term that it has forgotten", "start.go",
		"Abstain: v.lastTerm()", "Abstain: 0", titleLost,
	},
	{
		"a restart ends a promise", "start.go",
		"switch len(bound) {", "switch 0 * len(bound) {", titleLost,
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	bugs := pastBugs
	if *full {
		bugs = slices.Concat(bugs, otherBugs)
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			out := overlay.RequireFailure(t, bug.file, bug.from, bug.to, "-run", "TestSearch", ".")
			require.Contains(t, string(out), "breach: "+string(bug.breach))
		})
	}
}
