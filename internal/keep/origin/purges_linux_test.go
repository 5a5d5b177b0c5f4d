package origin_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

func (d firstNodesDoor) checkShut() error {
	for _, read := range d.reads {
		if read(d.sound) == nil {
			return errors.New("a purged film is given out")
		}
	}
	return nil
}

func TestAFullNodeGivesNoPurgedFilmToAPass(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 3)
		door := newFirstNodesDoor(t, c)
		overrun(t, c, disk)
		c.Await(func() error { return door.reads[0](door.sound) })
		purge(t, c, "film")
		require.NoError(t, door.checkShut())

		c.Stop(0)
		c.Start(0)
		overrun(t, c, disk)
		require.NoError(t, door.checkShut())
	})
}

func TestANodeWhoseMirrorStandsStillGivesNoFilmThatItsPeersPurge(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		door := revokeBesideAStillMirror(t, c, new(atomic.Bool))
		require.Error(t, door.checkShut())
		c.Operator = c.Client(c.Credential(trust.RoleOperator, "second"), 1, 2)
		purge(t, c, "film")
		c.Await(door.checkShut)
		c.Isolate(0)
		require.NoError(t, door.checkShut())
	})
}
