package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A commit is an entry of the origin's log: a new setting, or else a new version of the one title.
type commit struct {
	setting Setting
	version int
}

// A modelNode follows the log late, on a clock that runs as fast as is allowed.
type modelNode struct {
	Horizon
	taken int
}

type modelLease struct {
	Lease
	asked   time.Duration
	version int
}

type model struct {
	now    time.Duration
	log    []commit
	nodes  [3]modelNode
	leases []modelLease
}

func (m *model) clock() time.Time { return time.Unix(0, 0).Add(atOrigin(m.now)) }

func (m *model) last() commit { return m.log[len(m.log)-1] }

func (m *model) catchUp(n *modelNode) {
	for ; n.taken+1 < len(m.log); n.taken++ {
		next := m.log[n.taken+1]
		if next.version == m.log[n.taken].version {
			n.Set(m.clock(), next.setting)
		} else {
			n.Change(m.clock(), "film")
		}
	}
}

func (m *model) restart(n *modelNode) {
	*n = modelNode{taken: len(m.log) - 1}
	n.Set(m.clock(), m.last().setting)
	n.Miss(m.clock())
}

func TestNoLeaseContradictsAnAcknowledgedChange(t *testing.T) {
	terms := []time.Duration{0, 20 * time.Second, time.Minute, 5 * time.Minute}
	acknowledged := 0
	for seed := range uint64(200) {
		random, m := rand.New(rand.NewPCG(seed, 0)), model{log: []commit{{}}}
		for step := range 600 {
			m.now += time.Duration(random.Int64N(int64(20 * time.Second)))
			n, last := &m.nodes[random.IntN(len(m.nodes))], m.last()
			switch roll := random.IntN(100); {
			case roll < 5:
				m.log = append(m.log, commit{last.setting.WithTerm(terms[random.IntN(len(terms))]), last.version})
			case roll < 12:
				m.log = append(m.log, commit{last.setting, step + 1})
			case roll < 15:
				m.restart(n)
			case roll < 16: // A restore
				backup := m.log[random.IntN(len(m.log))]
				m.log = []commit{{backup.setting.After(terms[len(terms)-1]), backup.version}}
				for i := range m.nodes {
					m.restart(&m.nodes[i])
				}
			case roll < 30:
				m.catchUp(n)
				if last.setting.Former > 0 && n.WaitForFormer(m.clock()) == 0 {
					m.log = append(m.log, commit{Setting{Term: last.setting.Term}, last.version})
				}
			case roll < 60:
				m.leases = append(m.leases, modelLease{Lease{Term: last.setting.Term}, m.now, last.version})
			default:
				m.catchUp(n)
				if n.Wait(m.clock(), "film") > 0 {
					continue
				}
				acknowledged++
				for _, l := range m.leases {
					require.False(t, l.version != last.version && l.Covers(Entry{}, m.now-l.asked), "seed %d, step %d", seed, step)
				}
			}
		}
	}
	require.Greater(t, acknowledged, 5000)
}

func TestWithNoLeasesNothingWaits(t *testing.T) {
	var h Horizon
	now := time.Now()
	h.Set(now, Setting{})
	h.Miss(now)
	h.Change(now, "film")
	require.Zero(t, h.Wait(now, "film"))

	h.Set(now, Setting{Term: 100 * time.Second})
	require.Zero(t, h.Wait(now, "film"), "a lease from now on has that change")
	h.Change(now, "other")
	require.Zero(t, h.Wait(now, "film"))
	require.Equal(t, 101*time.Second, h.Wait(now, "other"))
}

func TestALeaseCoversATitleUntilEitherEnds(t *testing.T) {
	l := Lease{Term: time.Minute, Mark: Mark{At: 1000}}
	require.True(t, l.Covers(Entry{}, time.Minute-1))
	require.False(t, l.Covers(Entry{}, time.Minute))
	require.False(t, l.Covers(Entry{}, -1))
	require.True(t, l.Covers(Entry{Until: 1030}, 28*time.Second))
	require.False(t, l.Covers(Entry{Until: 1030}, 29*time.Second), "it may have been signed at 1000.999")
	require.False(t, Lease{Term: 100 * longestTerm}.Covers(Entry{}, longestTerm))
}
