package origin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

// onOwnDisk starts an origin whose first node has a disk that can fill up.
func onOwnDisk(t *testing.T, nodes int) (*origintest.Cluster, netns.Disk) {
	c, disks := onOwnDisks(t, nodes, 1)
	return c, disks[0]
}

// onOwnDisks gives such a disk to each of the first few nodes.
func onOwnDisks(t *testing.T, nodes, few int) (*origintest.Cluster, []netns.Disk) {
	c, disks := newOnOwnDisks(t, nodes, few)
	c.StartAll()
	return c, disks
}

func newOnOwnDisks(t *testing.T, nodes, few int) (*origintest.Cluster, []netns.Disk) {
	network, err := netns.New(t.Context())
	require.NoError(t, err)
	var disks []netns.Disk
	for range few {
		disk, err := network.AddDisk(t.Context(), t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(string(disk), syscall.MNT_DETACH)) })
		disks = append(disks, disk)
	}
	c := origintest.New(t, nodes)
	for i, disk := range disks {
		c.Configs[i].Dir = string(disk)
	}
	return c, disks
}

// overrun is another program that takes each block of a node's disk as it comes free, until
// the node has stopped its etcd.
func overrun(t *testing.T, c *origintest.Cluster, disk netns.Disk) {
	node := slices.IndexFunc(c.Configs, func(config origin.Config) bool { return config.Dir == string(disk) })
	require.NoError(t, disk.SetFull(t.Context(), true))
	file, err := os.CreateTemp(string(disk), "another program's")
	require.NoError(t, err)
	defer file.Close()
	operator := c.Client(c.Credential(trust.RoleOperator, "test"), node)
	c.Await(func() error {
		for err = nil; err == nil; {
			_, err = file.Write(make([]byte, 64<<10))
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		if err := operator.Call(t.Context(), wire.JSON, http.MethodPost, originapi.PathMissing, []string{}, nil); !wire.DiskFull(err) {
			return errors.Join(errors.New("no word of a full disk"), err)
		}
		return nil
	})
}

func TestALoneNodeOutlastsAFullDisk(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 1)
		ctx, tablet := t.Context(), c.Client(c.Authority.Bundle, 0)
		draft, objects := origintest.Draft("film", 1, 3, 2000)
		entry := c.Publish(draft, objects)
		later, laterObjects := origintest.Draft("later", 2, 3, 2000)

		// The reserve keeps all but uploads going.
		require.NoError(t, disk.SetFull(ctx, true))
		require.ErrorContains(t, c.Operator.Upload(ctx, laterObjects), "is full")
		c.Stop(0)
		c.StartAll()
		found, err := lookUp(ctx, c.Authority.Bundle, tablet, "film")
		require.NoError(t, err)
		require.Equal(t, entry.Manifest, found.Manifest)

		view := beginView(t, c, "film")
		overrun(t, c, disk)
		for range 2 {
			require.NoError(t, readChunk(t, tablet, objects[0], view))
			require.NoError(t, readManifest(t, tablet, entry.Manifest, view))
			_, err = tablet.Chunk(ctx, chunkOf(laterObjects[0]))
			require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
			require.ErrorContains(t, c.Operator.Upload(ctx, laterObjects), "is full")
			require.ErrorContains(t, c.Ready(0), "is full")
			c.Stop(0)
			c.Start(0)
			overrun(t, c, disk)
		}

		require.NoError(t, disk.SetFull(ctx, false))
		c.AwaitReady(0)
		c.Publish(later, laterObjects)
		found, err = lookUp(ctx, c.Authority.Bundle, tablet, "film")
		require.NoError(t, err)
		require.Equal(t, entry.Manifest, found.Manifest)
	})
}

func TestANodeCatchesUpOnceItsDiskHasRoom(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 3)
		overrun(t, c, disk)
		draft, objects := origintest.Draft("film", 1, 3, 2000)
		c.Publish(draft, objects)

		require.NoError(t, disk.SetFull(t.Context(), false))
		c.AwaitHealed()
		c.Stop(1)
		c.Await(func() error {
			found, err := lookUp(t.Context(), c.Authority.Bundle, c.Client(c.Authority.Bundle, 0), "film")
			require.True(t, err != nil || found.State == originapi.Live)
			return err
		})
		c.Stop(0)
		requireHolds(t, string(disk), objects)
	})
}

func TestANodeWithNoRoomNamesItsDiskAndCallsNothingMissing(t *testing.T) {
	netnstest.Run(t, func() {
		var host atomic.Pointer[origin.Host]
		c, disk := onOwnDisk(t, 3)
		c.Stop(0)
		c.Configs[0].Mount = func(_ context.Context, lent *origin.Host) (func(context.Context) error, error) {
			host.Store(lent)
			return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
		}
		c.Start(0)
		c.AwaitHealed()
		require.NoError(t, disk.SetFull(t.Context(), true))
		c.Publish(origintest.Draft("film", 1, 3, 2000))
		var fault error
		require.Eventually(t, func() bool {
			fault = host.Load().Fault()
			return fault != nil
		}, origintest.Patience, 10*time.Millisecond)
		require.ErrorIs(t, fault, syscall.ENOSPC)
		nodes, err := c.Operator.Nodes(t.Context())
		require.NoError(t, err)
		require.Zero(t, nodes[0].Missing)
		require.False(t, nodes[0].Healed)

		require.NoError(t, disk.SetFull(t.Context(), false))
		c.AwaitHealed()
		c.Await(host.Load().Fault)
	})
}

func TestNodesOutlastALackOfDescriptors(t *testing.T) {
	netnstest.Run(t, func() {
		c, _ := onOwnDisk(t, 3)
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 512, Max: 512}))
		var taken []*os.File
		for range 200 { // several of the nodes' looks at their folders
			for file, err := os.Open(os.DevNull); err == nil; file, err = os.Open(os.DevNull) {
				taken = append(taken, file)
			}
			time.Sleep(10 * time.Millisecond)
		}
		for _, file := range taken {
			require.NoError(t, file.Close())
		}
		c.Publish(origintest.Draft("film", 1, 3, 2000))
		c.AwaitHealed()
	})
}

func TestARevocationThatCouldNotBeSavedOpensNoDoor(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 1)
		draft, objects := origintest.Draft("film", 1, 3, 2000)
		c.Publish(draft, objects)
		view := beginView(t, c, "film")
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "earlier"}))
		awaitStored(c, 0, aim{files: "withheld", text: "earlier"})
		require.NoError(t, os.Remove(filepath.Join(string(disk), "withheld"))) // Nothing can then be added to it.
		obstacle := filepath.Join(string(disk), "withheld.new")
		require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}))
		awaitOutdated := func(want bool) {
			require.Eventually(t, func() bool {
				_, err := os.Stat(filepath.Join(string(disk), "withheld.behind"))
				return want == (err == nil)
			}, origintest.Patience, 10*time.Millisecond)
		}
		awaitOutdated(true)
		restartFull := func() {
			overrun(t, c, disk)
			c.Stop(0)
			c.Start(0)
			overrun(t, c, disk)
		}
		read := func(who trust.Dialer) error { return readChunk(t, c.Client(who, 0), objects[0], view) }
		restartFull()
		require.Error(t, read(c.Credential(trust.RoleTablet, "stolen")))
		require.ErrorContains(t, read(c.Authority.Bundle), "no credential can be checked")

		require.NoError(t, os.RemoveAll(obstacle))
		require.NoError(t, disk.SetFull(t.Context(), false))
		c.AwaitReady(0)
		awaitOutdated(false)
		restartFull()
		require.NoError(t, read(c.Authority.Bundle))
	})
}

func TestALoneNodeSavesARevocationBeforeItAnswers(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		for i := range 30 {
			name := fmt.Sprint("stolen-", i)
			require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: name}))
			saved, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, "withheld"))
			require.NoError(t, err)
			require.Contains(t, string(saved), name)
		}
	})
}

func TestAFullDiskOpensNoDoor(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 1)
		draft, objects := origintest.Draft("film", 1, 3, 2000)
		c.Publish(draft, objects)
		view := beginView(t, c, "film")
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}))
		awaitStored(c, 0, aim{files: "withheld", text: "stolen"})
		overrun(t, c, disk)
		c.Stop(0)
		c.Start(0)
		overrun(t, c, disk)

		read := func(who trust.Dialer) error { return readChunk(t, c.Client(who, 0), objects[0], view) }
		require.NoError(t, read(c.Authority.Bundle))
		unknowable := readChunk(t, c.Client(c.Authority.Bundle, 0), objects[0], originapi.Grounds{})
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(unknowable), "it can't know that the title is still open")
		require.ErrorContains(t, read(c.Authority.Bundle.Public()), "needs a tablet's credential")
		require.ErrorContains(t, read(c.Credential(trust.RoleTablet, "stolen")), "can't check the credential")
		_, err := c.Client(c.Authority.Bundle, 0).Blob(t.Context(), objects[0].Hash)
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err), "a chunk is no blob")
	})
}

func TestANodeThatStartsOnAFullDiskServesPackedChunks(t *testing.T) {
	netnstest.Run(t, func() {
		c, disks := newOnOwnDisks(t, 1, 1)
		bucket := blobtest.NewMemoryBucket()
		c.Configs[0].S3, c.Configs[0].PackPause = bucket.Door(t).Config, packPause
		c.StartAll()
		film := publishLong(c, "film", 1)
		awaitKeys(c, bucket, 1, 1)
		overrun(t, c, disks[0])
		c.Stop(0)
		c.Start(0)
		overrun(t, c, disks[0])
		require.NoError(t, readChunk(t, c.Client(c.Credential(trust.RoleAP, "site"), 0), film[3], originapi.Grounds{KeepsEmbargoes: true}))
	})
}

func TestAFullNodeGivesItsPeersTheLastCopy(t *testing.T) {
	netnstest.Run(t, func() {
		c, disk := onOwnDisk(t, 3)
		film := publish(c, "film", 1)
		c.AwaitHealed()
		overrun(t, c, disk)
		for _, pack := range copiesOnDisks(c, film[0]) {
			if !strings.HasPrefix(pack, string(disk)) {
				require.NoError(t, os.Remove(pack))
			}
		}
		require.NoError(t, readChunk(t, c.Client(c.Credential(trust.RoleOperator, "test"), 1), film[0], originapi.Grounds{}))
	})
}
