package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

// firstNodesDoor is a film, as the first node gives it to a sound tablet and to one that is to be revoked.
type firstNodesDoor struct {
	t             *testing.T
	c             *origintest.Cluster
	sound, stolen *originapi.Client
	reads         []func(*originapi.Client) error
}

func newFirstNodesDoor(t *testing.T, c *origintest.Cluster) firstNodesDoor {
	draft, objects := origintest.Draft("film", 1, 3, 2000)
	entry := c.Publish(draft, objects)
	c.AwaitHealed()
	view := beginView(t, c, "film")
	return firstNodesDoor{
		t: t, c: c, sound: c.Client(c.Authority.Bundle, 0), stolen: c.Client(c.Credential(trust.RoleTablet, "stolen"), 0),
		reads: []func(*originapi.Client) error{
			func(who *originapi.Client) error { return readChunk(t, who, objects[0], view) },
			func(who *originapi.Client) error { return readManifest(t, who, entry.Manifest, view) },
		},
	}
}

func (d firstNodesDoor) revoke() {
	require.NoError(d.t, d.c.Operator.Revoke(d.t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}))
}

func (d firstNodesDoor) requireShutTo(who *originapi.Client) {
	for _, read := range d.reads {
		require.Equal(d.t, http.StatusServiceUnavailable, wire.Status(read(who)))
	}
}

func (d firstNodesDoor) requireOpenOnlyToTheSound() {
	for _, read := range d.reads {
		d.c.Await(func() error { return read(d.sound) })
	}
	d.requireShutTo(d.stolen)
}

func TestAFullNodeThatMissedARevocationAsksItsPeers(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 3)
		door := newFirstNodesDoor(t, c)
		overrun(t, c, disk)
		door.revoke()
		door.requireOpenOnlyToTheSound()

		c.Stop(0)
		c.Start(0)
		overrun(t, c, disk)
		door.requireOpenOnlyToTheSound()

		c.Stop(1, 2)
		door.requireShutTo(door.stolen)
		door.requireShutTo(door.sound)
	})
}

func TestAFullNodeThatWasDownAtARevocationAsksItsPeers(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 3)
		door := newFirstNodesDoor(t, c)
		overrun(t, c, disk)
		c.Stop(0)
		door.revoke()
		c.Start(0)
		overrun(t, c, disk)
		door.requireShutTo(door.stolen)
		door.requireOpenOnlyToTheSound()
	})
}

func TestNodesThatAreAllFullServeOnlyOnTheWordOfAll(t *testing.T) {
	netnstest.Run(t, func() {
		c, disks := onOwnDisks(t, 3, 3)
		door := newFirstNodesDoor(t, c)
		overrun(t, c, disks[0])
		door.revoke()
		overrun(t, c, disks[1])
		overrun(t, c, disks[2])
		door.requireOpenOnlyToTheSound()

		// The other two are as if they had been killed before they saved it.
		earlier, err := os.ReadFile(filepath.Join(string(disks[0]), "withheld"))
		require.NoError(t, err)
		for node := 1; node <= 2; node++ {
			c.Stop(node)
			for _, name := range []string{"withheld", "withheld.copy"} {
				require.NoError(t, os.WriteFile(filepath.Join(string(disks[node]), name), earlier, 0o600))
			}
			c.Start(node)
			overrun(t, c, disks[node])
		}
		door.requireShutTo(door.stolen)
	})
}

func TestALoneFullNodeWithNoListServesNobody(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 1)
		door := newFirstNodesDoor(t, c)
		door.revoke()
		overrun(t, c, disk)
		c.Stop(0)
		for _, name := range []string{"withheld", "withheld.copy"} {
			require.NoError(t, os.Remove(filepath.Join(string(disk), name)))
		}
		c.Start(0)
		overrun(t, c, disk)
		door.requireShutTo(door.stolen)
	})
}
