package member

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// sound is a stopped voter at mark 100, which last heard node "a" at the given mark.
func sound(name string, seenA uint64) report {
	return report{Name: name, Phase: voter, Mark: 100, Seen: map[string]uint64{"a": seenA}}
}

func with(r report, change func(*report)) report {
	change(&r)
	return r
}

// These cases include a disk that was rolled back below the file system, which only witnesses can show.
func TestDecide(t *testing.T) {
	a, b, c := sound("a", 0), sound("b", 100), sound("c", 100)
	suspect := func(r report) report { return with(r, func(r *report) { r.Suspect = true }) }
	logged := func(r report, index uint64) report {
		return with(r, func(r *report) { r.Log = logEnd{Term: 2, Index: index} })
	}
	started := func(r report) report { return with(r, func(r *report) { r.Running = true }) }
	leading := func(r report) report { return with(r, func(r *report) { r.Running, r.Quorum = true, true }) }
	blank := func(name string, p phase) report { return report{Name: name, Phase: p} }
	for _, test := range []struct {
		name   string
		self   report
		heard  []report
		absent int
		want   action
	}{
		{"a lone new node", blank("a", empty), nil, 0, pledge},
		{"two empty nodes don't found a cluster without the third", blank("a", empty), []report{blank("b", empty)}, 1, wait},
		{"no etcd runs while a node is empty", blank("a", pledged), []report{blank("b", pledged), blank("c", empty)}, 0, wait},
		{"all have pledged", blank("a", pledged), []report{blank("b", pledged), blank("c", pledged)}, 0, start},
		{"a late founder", blank("a", pledged), []report{leading(sound("b", 0))}, 1, start},
		{"rolled back to its pledge", blank("a", pledged), []report{b}, 1, forget},
		{"wiped", blank("a", empty), []report{b}, 1, forget},
		{"one witness is enough to condemn", a, []report{b, sound("c", 101)}, 0, forget},
		{"all vouch", a, []report{b, sound("c", 3)}, 0, start},
		{"alone", a, nil, 2, wait},
		{"a witness that seems to have been in touch to the end", a, []report{b}, 1, wait},
		{"a witness that never stopped", a, []report{started(b)}, 1, wait},
		{"the newest log", logged(a, 9), []report{logged(b, 8), logged(c, 7)}, 0, start},
		{"the second newest", logged(a, 8), []report{logged(b, 9), logged(c, 7)}, 0, start},
		{"the oldest", logged(a, 7), []report{logged(b, 9), logged(c, 8)}, 0, wait},
		{"the oldest, with the second on a full disk", logged(a, 7), []report{logged(b, 9), with(logged(c, 8), func(r *report) { r.Full = true })}, 0, start},
		{"the second newest, with the oldest running", logged(a, 8), []report{logged(b, 9), started(logged(c, 7))}, 0, wait},
		{"the oldest, once the others have caught up", logged(a, 7), []report{leading(b), leading(c)}, 0, start},
		{"a majority at work, of which one is still catching up", logged(a, 9), []report{leading(b), started(logged(c, 9))}, 0, wait},
		{"the leader has had more from it", logged(a, 7), []report{with(leading(b), func(r *report) { r.Acknowledged = 8 }), leading(c)}, 0, forget},
		{"a witness that lost touch early", a, []report{sound("b", 60)}, 1, wait},
		{"a wiped witness", a, []report{blank("b", empty)}, 1, wait},
		{"a suspect witness", a, []report{suspect(b)}, 1, wait},
		{"one lost disk, and the rest are here", a, []report{blank("b", rejoining), sound("c", 3)}, 0, start},
		{"two lost disks of three", a, []report{blank("b", rejoining), blank("c", empty)}, 0, wait},
		{"a suspect with a node absent", suspect(a), []report{b}, 1, wait},
		{"a suspect lets the sound majority go first", suspect(a), []report{b, c}, 0, wait},
		{"a suspect rejoins a majority", suspect(a), []report{leading(b)}, 1, rejoin},
		{"every folder is suspect", suspect(a), []report{suspect(b), suspect(c)}, 0, start},
		{"lost, with no majority to learn from", blank("a", rejoining), []report{b, c}, 0, wait},
		{"lost, with a majority", blank("a", rejoining), []report{b, leading(c)}, 0, rejoin},
		{"three of the other four", a, []report{sound("b", 1), sound("c", 1), sound("d", 1)}, 1, wait},
		{"three of the other four, at work", a, []report{leading(b), leading(c), leading(sound("d", 1))}, 1, start},
		{"three of the other four, one of them wiped", a, []report{sound("b", 1), sound("c", 1), blank("d", empty)}, 1, wait},
	} {
		t.Run(test.name, func(t *testing.T) {
			v := view{self: test.self, heard: map[string]report{}, absent: make([]string, test.absent)}
			for _, r := range test.heard {
				v.heard[r.Name] = r
			}
			require.Equal(t, test.want, v.decide().action)
		})
	}
}

// Nodes with random logs start in any order, each on a view that may be out of date. A majority must
// come to run, and no majority of those that do may lack the newest log.
func TestNoMajorityStartsWithoutTheNewestLog(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := make([]report, 3+2*random.IntN(2))
		var newest logEnd
		for i := range nodes {
			nodes[i] = report{Name: strconv.Itoa(i), Phase: voter, Log: logEnd{Term: random.Uint64N(2), Index: random.Uint64N(3)}}
			if nodes[i].Log.compare(newest) > 0 {
				newest = nodes[i].Log
			}
		}
		running, runningBehind := 0, 0
		for _, i := range random.Perm(len(nodes)) {
			v := view{self: nodes[i], heard: map[string]report{}}
			for _, other := range nodes {
				other.Running = other.Running && random.IntN(2) == 0
				v.heard[other.Name] = other
			}
			delete(v.heard, v.self.Name)
			if v.decide().action != start {
				continue
			}
			nodes[i].Running = true
			running++
			if nodes[i].Log != newest {
				runningBehind++
			}
		}
		require.Greater(t, running, len(nodes)/2, "seed %d", seed)
		require.LessOrEqual(t, runningBehind, len(nodes)/2, "seed %d", seed)
	}
}
