package origin_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func stopAndLoseManifest(t *testing.T, c *origintest.Cluster, name string) {
	entry, err := c.Operator.Title(t.Context(), name)
	require.NoError(t, err)
	stopAndLose(t, c, "titles", entry.Manifest)
}

func stopAndLose(t *testing.T, c *origintest.Cluster, shelf string, object title.Hash) {
	c.Stop(0)
	store, err := blob.OpenDisk(filepath.Join(c.Configs[0].Dir, shelf), 0)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Delete(t.Context(), []title.Hash{object}))
}

func TestALostManifestHoldsUpNeitherPurgesNorItsViews(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		film, purged := publish(c, "lost", 1), publish(c, "purged", 2)
		c.AwaitHealed()
		view := beginView(t, c, "lost")
		stopAndLoseManifest(t, c, "lost")
		c.StartAll()
		purge(t, c, "purged")
		awaitLost(t, c, 1)
		require.NoError(t, readChunk(t, c.Client(c.Authority.Bundle), film[0], view))
		require.Eventually(t, func() bool { return len(copiesOnDisks(c, purged[0])) == 0 }, origintest.Patience, packPause)
		for _, object := range film {
			require.NoError(t, readChunk(t, c.Client(c.Authority.Bundle), object, view))
		}
	})
}

// copiesOnDisks gives the packs that have an object's bytes.
func copiesOnDisks(c *origintest.Cluster, object title.Object) (packs []string) {
	for _, config := range c.Configs {
		all, _ := filepath.Glob(filepath.Join(config.Dir, "titles", "*.pack")) // The pattern is valid.
		for _, pack := range all {
			stored, _ := os.ReadFile(pack) // The sweep may have deleted it.
			if bytes.Contains(stored, object.Data) {
				packs = append(packs, pack)
			}
		}
	}
	return packs
}

// mountedHost has a node give out its latest Host.
func mountedHost(c *origintest.Cluster, node int) *atomic.Pointer[origin.Host] {
	host := new(atomic.Pointer[origin.Host])
	c.Configs[node].Mount = func(_ context.Context, lent *origin.Host) (func(context.Context) error, error) {
		host.Store(lent)
		return func(context.Context) error { return nil }, nil
	}
	return host
}

func TestMendBringsBackABlob(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved, data := origintest.New(t, 1), t.TempDir(), []byte("a part of the audit log")
		host := mountedHost(c, 0)
		c.StartAll()
		digest, err := host.Load().PutBlob(t.Context(), data)
		require.NoError(t, err)
		save(t, c, saved)
		stopAndLose(t, c, "blobs", digest)
		c.StartAll()
		awaitLost(t, c, 1)
		mended, err := backup.Mend(t.Context(), c.Operator, saved)
		require.NoError(t, err)
		require.Equal(t, 1, mended)
		got, err := host.Load().GetBlob(t.Context(), digest)
		require.NoError(t, err)
		require.Equal(t, data, got)
	})
}

// lines is a log that a test may read.
type lines struct{ all sync.Map }

func (l *lines) Write(line []byte) (int, error) {
	l.all.Store(string(line), true)
	return len(line), nil
}

func (l *lines) with(text string) string {
	for line := range l.all.Range {
		if strings.Contains(line.(string), text) {
			return line.(string)
		}
	}
	return ""
}

func TestAPackThatAStartCannotReadIsNotCalledLost(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		film := publish(c, "film", 1)
		c.Stop(0)
		pack := copiesOnDisks(c, film[0])[0]
		require.NoError(t, os.Rename(pack, pack+".away"))
		require.NoError(t, os.Symlink(pack, pack))
		var log lines
		c.Configs[0].Log = slog.New(slog.NewTextHandler(&log, nil))
		c.StartAll()
		require.Eventually(t, func() bool { return log.with("objects are missing") != "" }, origintest.Patience, packPause)
		assert.Contains(t, log.with("objects are missing"), "can't be read for now")
		_, err := c.Client(c.Credential(trust.RoleOperator, "test"), 0).Chunk(t.Context(), chunkOf(film[0]))
		assert.Equal(t, http.StatusInternalServerError, wire.Status(err))

		require.NoError(t, os.Rename(pack+".away", pack))
		c.AwaitHealed()
		requirePlays(t, c, "film", film)
	})
}

func TestARestartHidesNoLostChunk(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		film := publish(c, "film", 1)
		pack := copiesOnDisks(c, film[3])[0]
		data, err := os.ReadFile(pack)
		require.NoError(t, err)
		data[bytes.Index(data, film[3].Data)]++
		require.NoError(t, os.WriteFile(pack, data, 0o600))
		_, err = c.Client(c.Credential(trust.RoleOperator, "test"), 0).Chunk(t.Context(), chunkOf(film[3]))
		require.Error(t, err)
		awaitLost(t, c, 1)
		other := publish(c, "other", 2)
		purge(t, c, "other") // Its sweep shows that the maintainer has gone round once more.
		require.Eventually(t, func() bool { return len(copiesOnDisks(c, other[0])) == 0 }, origintest.Patience, packPause)

		c.Stop(0)
		c.StartAll()
		c.Await(func() error {
			states, err := c.Operator.Nodes(t.Context())
			require.NoError(t, err)
			require.False(t, states[0].Healed)
			if states[0].Missing != 1 {
				return fmt.Errorf("the node says %+v", states[0])
			}
			return nil
		})
	})
}

// A load of the outline that was under way may end just after the loss was found.
func TestAnOutlineThatComesBackHidesNoLostManifest(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		host := mountedHost(c, 0)
		c.Configs[0].ScrubBytesPerSecond = 1e-3 // No scrub ends, and so none checks the manifest.
		c.StartAll()
		entry := c.Publish(origintest.Draft("film", 1, 3, 100))
		c.AwaitHealed()
		path := filepath.Join(c.Configs[0].Dir, origin.OutlinesName, entry.Manifest.String())
		stopAndLoseManifest(t, c, "film")
		outline, err := os.ReadFile(path)
		require.NoError(t, err)
		c.StartAll()
		awaitLost(t, c, 1)
		require.NoError(t, os.WriteFile(path, outline, 0o600))
		require.Eventually(t, func() bool {
			titles, _, err := host.Load().Catalogue(t.Context())
			return err == nil && len(titles[0].Unreadable) > 0
		}, origintest.Patience, packPause)
	})
}

func TestEachNodeNamesThePackThatItsSweepCannotRead(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		publish(c, "film", 1)
		c.AwaitHealed()
		hidePacks(t, c, 2)
		purge(t, c, "film")
		c.Await(func() error {
			states, err := c.Operator.Nodes(t.Context())
			if err == nil && !strings.Contains(states[2].Unswept, ".pack") {
				return fmt.Errorf("the node says %+v", states[2])
			}
			return err
		})
	})
}

func TestMendBringsBackAPackThatHasLeftTheBucket(t *testing.T) {
	t.Parallel()
	for _, shownBy := range []string{"a read", "a slow start"} {
		t.Run(shownBy, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := packing(t, 1)
			c.Configs[0].ScrubPause = time.Hour
			c.StartAll()
			film, saved := publishLong(c, "film", 1), t.TempDir()
			awaitKeys(c, bucket, 1, 1)
			c.AwaitHealed()
			save(t, c, saved)
			bucket.Set(packKey(film), nil)
			require.Empty(t, bucket.Keys(packKeys))
			if shownBy == "a read" {
				_, err := c.Operator.Chunk(t.Context(), chunkOf(film[1]))
				require.Error(t, err)
			} else {
				c.Stop(0)
				doors[0].Hook(func(r *http.Request) int {
					if r.URL.Query().Get("prefix") == packKeys {
						time.Sleep(2 * time.Second)
					}
					return 0
				})
				c.StartAll()
			}
			mended, err := backup.Mend(t.Context(), c.Operator, saved)
			require.NoError(t, err)
			require.Equal(t, len(film), mended)
			requirePlays(t, c, "film", film)
		})
	}
}
