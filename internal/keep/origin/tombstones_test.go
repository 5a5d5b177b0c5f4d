package origin_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// titleRows counts the titles' rows in etcd.
func titleRows(t *testing.T, c *origintest.Cluster) (rows int) {
	for _, record := range save(t, c, t.TempDir()).Records {
		if bytes.HasPrefix(record.Key, []byte("origin/title/")) {
			rows++
		}
	}
	return rows
}

func TestABuriedTitleLeavesEtcdAndGetsNoVersionAgain(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, records, _ := withFaultyCatalogue(t)
		ctx, dir := t.Context(), t.TempDir()
		publish(c, "film", 1)
		publish(c, "film", 2)
		save(t, c, dir)
		purge(t, c, "film")
		before, err := c.Operator.Title(ctx, "film")
		require.NoError(t, err)
		_, err = records.Library.CompactPurged(ctx)
		require.NoError(t, err)
		require.Zero(t, titleRows(t, c))

		require.Empty(t, save(t, c, dir).Notes, "it is not taken for lost")
		restoreLone(t, c, dir, "")
		after, err := c.Operator.Title(ctx, "film")
		require.NoError(t, err)
		require.Equal(t, before, after)
		require.EqualValues(t, 3, c.Publish(origintest.Draft("film", 1, 1, 10)).Version)
	})
}

func TestAFirstPublishThatWasHeldUpPastABurialIsNotCommitted(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, records, _ := withFaultyCatalogue(t)
		ctx := t.Context()
		require.NoError(t, records.Sync(ctx))
		heldUp, err := records.Library.Edit(originapi.Change{Name: "film"})
		require.NoError(t, err)
		publish(c, "film", 1)
		purge(t, c, "film")
		_, err = records.Library.CompactPurged(ctx)
		require.NoError(t, err)

		heldUp.Version++
		require.NoError(t, records.Sync(ctx))
		require.ErrorIs(t, heldUp.Publish(ctx, records.Shelves.Fence(catalogue.Blobs), nil), catalogue.ErrRetry) // No sweep breaks that fence.
	})
}

func TestPurgedTitlesAreBuriedOnceThereAreMany(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		// The cluster is founded on rows as a purge leaves them.
		const purged = 1100
		snapshot := originapi.Snapshot{Era: 2}
		for i := range purged {
			key := fmt.Append(nil, "origin/title/", i)
			body, err := wire.CBOR.Marshal(originapi.Title{Name: fmt.Sprint(i), State: originapi.Unknown, Version: 7, Changes: 9})
			require.NoError(t, err)
			value := append([]byte{1}, body...)
			value = binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(slices.Concat(key, value)))
			snapshot.Records = append(snapshot.Records, originapi.Record{Key: key, Value: value})
		}
		require.NoError(t, os.MkdirAll(c.Configs[0].Dir, 0o700))
		require.NoError(t, backup.WriteSnapshot(filepath.Join(c.Configs[0].Dir, nodefile.Staged), c.Authority.Bundle, snapshot))
		c.StartAll()
		require.Eventually(t, func() bool { return titleRows(t, c) < purged/4 }, origintest.Patience, 200*time.Millisecond)
		for i := range 20 {
			require.EqualValues(t, 8, c.Publish(origintest.Draft(fmt.Sprint(i), 1, 1, 10)).Version)
		}
	})
}
