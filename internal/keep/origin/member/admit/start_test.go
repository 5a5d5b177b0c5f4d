package admit_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// sound is a stopped voter at mark 100, which last heard node "a" at the given mark.
func sound(name string, seenA uint64) admit.Report {
	return admit.Report{Name: name, Phase: admit.Voter, Mark: 100, Seen: map[string]uint64{"a": seenA}}
}

func blank(name string, phase admit.Phase) admit.Report {
	return admit.Report{Name: name, Phase: phase}
}

func changing(change func(*admit.Report)) func(admit.Report) admit.Report {
	return func(r admit.Report) admit.Report {
		change(&r)
		return r
	}
}

func logged(r admit.Report, index uint64) admit.Report {
	r.Log = admit.LogEnd{Term: 2, Index: index}
	return r
}

// startBehind is a start at which the node may talk only to the named ones.
func startBehind(sources ...string) admit.Verdict {
	verdict := admit.Verdict{Action: admit.Start}
	for _, name := range sources {
		verdict.Links.Sources = append(verdict.Links.Sources, admit.Source{Name: name})
	}
	return verdict
}

// The search shows that no decision loses a title. These rows also pin those that only cost time, and those
// that its model lacks: a lone node, several suspects, a witness that lost touch, and what a leader remembers.
func TestDecide(t *testing.T) {
	type nodes = []admit.Report
	a, b, c := sound("a", 0), sound("b", 100), sound("c", 100)
	suspect := changing(func(r *admit.Report) { r.Suspect = true })
	started := changing(func(r *admit.Report) { r.Running = true })
	leading := changing(func(r *admit.Report) { r.Running, r.Quorum = true, true })
	hadEight := changing(func(r *admit.Report) { r.Acknowledged = 8 })
	start := admit.Verdict{Action: admit.Start}
	wait := func(cause admit.Cause) admit.Verdict { return admit.Verdict{Reason: admit.Reason{Cause: cause}} }
	rejoin := func(via string) admit.Verdict { return admit.Verdict{Action: admit.Rejoin, Via: via} }
	for _, test := range []struct {
		name   string
		self   admit.Report
		heard  nodes
		absent int
		want   admit.Verdict
	}{
		{"a lone new node", blank("a", admit.Empty), nil, 0, admit.Verdict{Action: admit.Pledge}},
		{"two empty nodes don't found a cluster without the third", blank("a", admit.Empty), nodes{blank("b", admit.Empty)}, 1, wait(admit.MayBeNew)},
		{"no etcd runs while a node is empty", blank("a", admit.Pledged), nodes{blank("b", admit.Pledged), blank("c", admit.Empty)}, 0, wait(admit.Unpledged)},
		{"all have pledged", blank("a", admit.Pledged), nodes{blank("b", admit.Pledged), blank("c", admit.Pledged)}, 0, start},
		{"a late founder", blank("a", admit.Pledged), nodes{leading(sound("b", 0))}, 1, startBehind("b")},
		{"rolled back to its pledge", blank("a", admit.Pledged), nodes{b}, 1, wait(admit.NeedsMajority)},
		{"wiped", blank("a", admit.Empty), nodes{b}, 1, wait(admit.NeedsMajority)},
		{"one witness is enough to condemn", a, nodes{b, sound("c", 101)}, 0, wait(admit.NeedsMajority)},
		{"all vouch", a, nodes{b, sound("c", 3)}, 0, start},
		{"alone", a, nil, 2, wait(admit.Unchecked)},
		{"a witness that seems to have been in touch to the end", a, nodes{b}, 1, wait(admit.Unchecked)},
		{"a witness that never stopped", a, nodes{started(b)}, 1, wait(admit.Unchecked)},
		{"the newest log", logged(a, 9), nodes{logged(b, 8), logged(c, 7)}, 0, start},
		{"the second newest", logged(a, 8), nodes{logged(b, 9), logged(c, 7)}, 0, startBehind("b")},
		{"the oldest", logged(a, 7), nodes{logged(b, 9), logged(c, 8)}, 0, startBehind("b")},
		{"the second newest, with the oldest running", logged(a, 8), nodes{logged(b, 9), started(logged(c, 7))}, 0, startBehind("b")},
		{"the oldest, once the others have caught up", logged(a, 7), nodes{leading(b), leading(c)}, 0, startBehind("b", "c")},
		{"a majority at work, of which one is still catching up", logged(a, 9), nodes{leading(b), started(logged(c, 9))}, 0, startBehind("b")},
		{"the leader has had more from it", logged(a, 7), nodes{hadEight(leading(b)), leading(c)}, 0, rejoin("b")},
		{"the leader has had all that it has", logged(a, 8), nodes{hadEight(leading(b)), leading(c)}, 0, startBehind("b", "c")},
		{"a witness that lost touch early", a, nodes{sound("b", 60)}, 1, wait(admit.Unchecked)},
		{"a wiped witness", a, nodes{blank("b", admit.Empty)}, 1, wait(admit.Unchecked)},
		{"a suspect witness", a, nodes{suspect(b)}, 1, wait(admit.Unchecked)},
		{"one lost disk, and the rest are here", a, nodes{blank("b", admit.Rejoining), sound("c", 3)}, 0, start},
		{"two lost disks of three", a, nodes{blank("b", admit.Rejoining), blank("c", admit.Empty)}, 0, wait(admit.DisksLost)},
		{"a suspect with a node absent", suspect(a), nodes{b}, 1, wait(admit.Unchecked)},
		{"a suspect keeps its log until a majority works", suspect(a), nodes{b, c}, 0, start},
		{"a suspect rejoins a majority", suspect(a), nodes{leading(b)}, 1, rejoin("b")},
		{"every folder is suspect", suspect(a), nodes{suspect(b), suspect(c)}, 0, start},
		{"lost, with no majority to learn from", blank("a", admit.Rejoining), nodes{b, c}, 0, wait(admit.NeedsMajority)},
		{"lost, with a majority", blank("a", admit.Rejoining), nodes{b, leading(c)}, 0, rejoin("c")},
		{"three of the other four", a, nodes{sound("b", 1), sound("c", 1), sound("d", 1)}, 1, wait(admit.Unchecked)},
		{"three of the other four, at work", a, nodes{leading(b), leading(c), leading(sound("d", 1))}, 1, startBehind("b", "c", "d")},
		{"three of the other four, one of them wiped", a, nodes{sound("b", 1), sound("c", 1), blank("d", admit.Empty)}, 1, wait(admit.Unchecked)},
	} {
		t.Run(test.name, func(t *testing.T) {
			v := admit.View{Self: &test.self, Absent: make([]string, test.absent), First: true}
			for _, node := range test.heard {
				v.Heard = append(v.Heard, &node)
			}
			got := v.Decide()
			require.Equal(t, test.want.Action, got.Action)
			require.Equal(t, test.want.Reason.Cause, got.Reason.Cause)
			require.Equal(t, test.want.Links, got.Links)
			require.Equal(t, test.want.Via, got.Via)
		})
	}
}

// Nodes with random logs start in any order, each on a view that may be out of date. All must come to
// run, and two may talk only if one has the newest log. The search has logs only as ranks, with no terms.
func TestNoMajorityFormsWithoutTheNewestLog(t *testing.T) {
	const terms, entries = 2, 3
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := make([]admit.Report, 3+2*random.IntN(2))
		ranks := make([]uint64, len(nodes))
		var newest uint64
		for i := range nodes {
			ranks[i] = random.Uint64N(terms * entries)
			newest = max(newest, ranks[i])
			nodes[i] = blank(nodeNames[i], admit.Voter)
			nodes[i].Log = admit.LogEnd{Term: ranks[i] / entries, Index: ranks[i] % entries}
		}
		for _, i := range random.Perm(len(nodes)) {
			v := admit.View{Self: &nodes[i]}
			for j, other := range nodes {
				other.Running = other.Running && random.IntN(2) == 0
				if j != i {
					v.Heard = append(v.Heard, &other)
				}
			}
			verdict := v.Decide()
			require.Equal(t, admit.Start, verdict.Action, "seed %d", seed)
			nodes[i].Running, nodes[i].Links = true, verdict.Links
		}
		for i := range nodes {
			for j := range i {
				require.Equal(t, ranks[i] == newest || ranks[j] == newest, admit.Linked(&nodes[i], &nodes[j]), "seed %d", seed)
			}
		}
	}
}

// Node 1 looks for a staged folder only until it has pledged. So the folder's own node must refuse too.
func TestAStagedFolderHelpsToFoundNoEmptyCluster(t *testing.T) {
	empty := admit.Founding{At: 1, Blank: true}
	pledged := func(name string) *admit.Report {
		report := blank(name, admit.Pledged)
		report.Founding = empty
		return &report
	}
	for _, self := range []*admit.Report{new(blank("c", admit.Empty)), pledged("c")} {
		v := admit.View{Self: self, Heard: []*admit.Report{pledged("a"), pledged("b")}}
		require.NotEqual(t, admit.Wait, v.Decide().Action)
		self.Restored = true
		require.Equal(t, admit.Verdict{Reason: admit.Reason{Cause: admit.Misplaced, Nodes: []string{"c"}}}, v.Decide())
	}
}
