package origin_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

// Reads are left hanging in a pipe. The packs are then back and the copies mended, so neither the tables nor the index show anything wrong.
// It has a process of its own, since the signal of another test's child would have a read open its path anew.
func TestANodeThatBeginsNoMoreReadsIsNotHealed(t *testing.T) {
	netnstest.Run(t, func() {
		_, err := netns.New(t.Context())
		require.NoError(t, err)
		testHungReads(t)
	})
}

func testHungReads(t *testing.T) {
	c := origintest.Start(t, 3, nil)
	draft, objects := origintest.Draft("film", 1, 16, 5000)
	c.Publish(draft, objects)
	c.AwaitHealed()
	packs, err := filepath.Glob(filepath.Join(c.Configs[0].Dir, "titles", "*.pack"))
	require.NoError(t, err)
	pipe := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	for _, pack := range packs {
		require.NoError(t, errors.Join(os.Link(pack, pack+".kept"), os.Symlink(pipe, pack+".link"), os.Rename(pack+".link", pack)))
	}
	tablet := originapi.New(c.Configs[0].Peers[:1], c.Credential(trust.RoleTablet, "tablet"), originapi.Options{Patience: origintest.Patience})
	defer tablet.Close()
	var asking errgroup.Group
	for _, object := range objects {
		asking.Go(func() error {
			_, err := tablet.Chunk(t.Context(), chunkOf(object))
			return err
		})
	}
	require.NoError(t, asking.Wait(), "a peer's copy is given in the end")
	time.Sleep(10 * time.Second) // It comes before the node's own read has gone on for this long, and counts as hung.
	for _, pack := range packs {
		require.NoError(t, os.Rename(pack+".kept", pack))
	}
	for until := time.Now().Add(5 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		states, err := c.Operator.Nodes(t.Context())
		require.NoError(t, err)
		require.False(t, states[0].Healed, "%+v", states[0])
	}

	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	c.AwaitHealed()
}
