package origin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// Nothing reads the title, and no scrub is due.
func TestANodeIsHealedOnlyIfARestartWouldFindEverything(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(pack string) error{
		"its slots are zeroed": func(pack string) error {
			data, err := os.ReadFile(pack)
			clear(data[:200])
			require.NoError(t, err)
			return os.WriteFile(pack, data, 0o600)
		},
		"it can't be opened": func(pack string) error {
			require.NoError(t, os.Remove(pack))
			return os.Symlink(pack, pack)
		},
		"the folder is put back": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := origintest.Start(t, 3, nil)
			objects := publish(c, "film", 1)
			c.AwaitHealed()
			files, err := filepath.Glob(packs(c, 0))
			require.NoError(t, err)
			for _, pack := range files {
				require.NoError(t, harm(pack))
			}
			c.AwaitHealed()
			c.Stop(0)
			requireHolds(t, c.Configs[0].Dir, objects)
		})
	}
}

func TestANodeIsNotHealedWithoutItsOldestPack(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 1)
	c.Configs[0].ScrubBytesPerSecond = 1e-3 // as in a store that takes days to scrub
	c.StartAll()
	publish(c, "film", 1)
	c.Stop(0)
	files, err := filepath.Glob(packs(c, 0))
	require.NoError(t, err)
	store, err := blob.OpenDisk(filepath.Dir(files[0]), 0)
	require.NoError(t, err)
	var puts errgroup.Group
	puts.SetLimit(32)
	for i := range 2049 {
		puts.Go(func() error { return store.Put(t.Context(), []title.Object{title.NewObject(fmt.Append(nil, i))}) })
	}
	require.NoError(t, puts.Wait())
	c.StartAll()
	c.AwaitHealed()

	require.NoError(t, os.Truncate(files[0], 0))
	nodes, err := c.Operator.Nodes(t.Context())
	require.NoError(t, err)
	require.False(t, nodes[0].Healed)
}

func TestTrustDiskHoldsForOneStart(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		objects := publish(c, "film", 1)
		c.AwaitHealed()
		c.Stop(0, 1, 2)
		restart := func(flag bool) {
			c.Stop(0, 1)
			c.Configs[0].TrustDisk, c.Configs[1].TrustDisk = flag, flag
			c.Start(0, 1)
		}
		c.Configs[0].TrustDisk, c.Configs[1].TrustDisk = true, true
		c.Start(0, 1)
		c.AwaitReady(0, 1)

		restart(true)
		requireNoLookup(t, c, 5*time.Second, 0, 1)
		awaitProblem(c, 0, "--trust-disk is ignored")

		restart(false)
		awaitProblem(c, 0, "waiting for [origin3]")
		awaitProblem(c, 1, "waiting for [origin3]")
		restart(true)
		c.AwaitReady(0, 1)
		requirePlays(t, c, "film", objects, 0)
	})
}

// zeroLogFrom zeroes a node's log from the start of the first record that has a text.
func zeroLogFrom(t *testing.T, dir, text string) {
	files, err := filepath.Glob(filepath.Join(dir, logFiles))
	require.NoError(t, err)
	require.Len(t, files, 1)
	data, err := os.ReadFile(files[0])
	require.NoError(t, err)
	target := bytes.Index(data, []byte(text))
	require.Positive(t, target)
	// A record's frame has its length in 7 bytes, and its padding in the eighth.
	begin := 0
	for next := 0; next <= target; next += 8 + int(data[next]) + int(data[next+1])<<8 + int(data[next+7]&7) {
		begin = next
	}
	file, err := os.OpenFile(files[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(make([]byte, len(data)-begin), int64(begin))
	require.NoError(t, err)
}

func TestAPurgeOutlastsARollback(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		for _, path := range []string{".", "titles"} {
			t.Run(path, func(t *testing.T) {
				t.Parallel()
				c := etcd.Start(t, 3, nil)
				_, objects := origintest.Draft("unfinished", 1, 1, 2000)
				require.NoError(t, c.Operator.Upload(t.Context(), objects))
				c.Await(func() error {
					files, err := filepath.Glob(packs(c, 2))
					if len(files) == 0 {
						return errors.Join(errors.New("not stored yet"), err)
					}
					return nil
				})
				c.Stop(2)
				old := copyOf(t, c, 2)
				c.StartAll()
				require.NoError(t, c.Operator.Sweep(t.Context()))
				awaitGone(t.Context(), c, objects[0])
				c.Publish(origintest.Draft("later", 2, 1, 2000))
				c.AwaitHealed()
				c.Stop(2)
				require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[2].Dir, path)))
				require.NoError(t, os.Rename(filepath.Join(old, path), filepath.Join(c.Configs[2].Dir, path)))
				c.StartAll()
				awaitGone(t.Context(), c, objects[0])
			})
		}
	})
}

// The stranger is another cluster's node 1, with the same keys, at an address that was given out again.
func TestANodeOfAnotherClusterCountsNoCopy(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		stranger := etcd.Start(t, 1, nil)
		transport := wire.NewTransport(stranger.Credential(trust.RoleOrigin, "origin2").OriginTLS(), func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, stranger.Addresses[0])
		})
		defer transport.CloseIdleConnections()
		group := peer.NewGroup([]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, 2, &http.Client{Transport: transport})
		_, err := peer.Call[[]int64](t.Context(), group, group.All[0], "/peer/v1/titles/sizes", []title.Hash{{1}})
		require.Equal(t, http.StatusMisdirectedRequest, wire.Status(err))
	})
}
