package member

import (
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
		{"a witness that was in touch to the end", a, []report{sound("b", 97)}, 1, start},
		{"a witness that lost touch early", a, []report{sound("b", 60)}, 1, wait},
		{"a wiped witness", a, []report{blank("b", empty)}, 1, wait},
		{"a copied witness", a, []report{suspect(b)}, 1, wait},
		{"one lost disk, and the rest are here", a, []report{blank("b", rejoining), sound("c", 3)}, 0, start},
		{"two lost disks of three", a, []report{blank("b", rejoining), blank("c", empty)}, 0, wait},
		{"a copy with a node absent", suspect(a), []report{b}, 1, wait},
		{"a copy lets the sound majority go first", suspect(a), []report{b, c}, 0, wait},
		{"a copy rejoins a majority", suspect(a), []report{leading(b)}, 1, rejoin},
		{"every folder is a copy", suspect(a), []report{suspect(b), suspect(c)}, 0, start},
		{"lost, with no majority to learn from", blank("a", rejoining), []report{b, c}, 0, wait},
		{"lost, with a majority", blank("a", rejoining), []report{b, leading(c)}, 0, rejoin},
		{"three of the other four", a, []report{sound("b", 1), sound("c", 1), sound("d", 1)}, 1, start},
		{"three of the other four, one of them wiped", a, []report{sound("b", 1), sound("c", 1), blank("d", empty)}, 1, wait},
	} {
		t.Run(test.name, func(t *testing.T) {
			v := view{self: test.self, heard: map[string]report{}, absent: make([]string, test.absent), overdue: true}
			for _, r := range test.heard {
				v.heard[r.Name] = r
			}
			require.Equal(t, test.want, v.decide().action)
		})
	}
}
