package origin_test

import (
	"sync/atomic"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// clockShift moves a node's clocks, as a hypervisor or a time service does.
type clockShift struct{ wall, uptime atomic.Int64 }

// startShiftable starts three nodes, of which node 0 has clocks that can be moved.
func startShiftable(t *testing.T) (*origintest.Cluster, *clockShift) {
	c, shift := origintest.New(t, 3), new(clockShift)
	read := member.MachineClocks()
	c.Configs[0].Clocks = func() member.Clocks {
		now := read()
		return member.Clocks{Wall: now.Wall.Add(time.Duration(shift.wall.Load())), Uptime: now.Uptime + time.Duration(shift.uptime.Load())}
	}
	c.StartAll()
	return c, shift
}

// putBack leaves nothing for the node itself to see: both clocks go back together.
func (s *clockShift) putBack() {
	s.wall.Add(int64(-time.Minute))
	s.uptime.Add(int64(-time.Minute))
}

func (s *clockShift) setForward() { s.wall.Add(int64(time.Minute)) }

// Node 1 stays running but cut off, so only node 2 could know what node 0 has forgotten.
func TestAMachineThatLostTimeDoesNotVoteWithAPeerThatWasCutOff(t *testing.T) {
	for name, shiftClocks := range map[string]func(*clockShift){
		"seen by the peer": (*clockShift).putBack, "seen by its wall clock": (*clockShift).setForward,
	} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c, shift := startShiftable(t)
				c.Isolate(1)
				objects := publish(c, "film", 1)
				c.Stop(2)
				awaitProblem(c, 1, "no answer from [origin1 origin3]")
				shiftClocks(shift)
				time.Sleep(time.Second) // The node looks at its wall clock.
				c.Reconnect()
				requireNoLookup(t, c, 5*time.Second, 0, 1)
				awaitProblem(c, 0, "waiting for [origin3], to check")
				c.StartAll()
				requirePlays(t, c, "film", objects, 0)
			})
		})
	}
}

func TestAMachineThatLostTimeGoesOnBesideAWorkingMajority(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, shift := startShiftable(t)
		shift.putBack()
		c.Isolate(0)
		objects := publish(c, "film", 1)
		c.Reconnect()
		c.AwaitHealed()
		c.Stop(2)
		c.AwaitReady(0, 1)
		requirePlays(t, c, "film", objects, 0)
	})
}

func TestAPartitionThatEndsNeedsNoThirdNode(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		c.Stop(2)
		c.Isolate(0)
		awaitProblem(c, 1, "no answer from [origin1 origin3]")
		c.Reconnect()
		requirePlays(t, c, "film", publish(c, "film", 1))
	})
}
