package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestABackupFetchesWhatIsNewInBatchesAndRereadsTheRestInTurn(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.New(t, 1), t.TempDir()
		var requests atomic.Int32
		c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, originapi.PathChunks) || r.URL.Path == originapi.PathDownload {
					requests.Add(1)
				}
				next.ServeHTTP(w, r)
			})
		}
		c.StartAll()
		const titles, perRun = 24, 8
		var firstChunks []title.Object
		for i := range titles {
			firstChunks = append(firstChunks, publish(c, fmt.Sprint("film", i), uint64(i))[0])
		}
		save(t, c, dir)
		require.EqualValues(t, titles, requests.Swap(0))

		files, err := filepath.Glob(filepath.Join(dir, "titles", "*.pack"))
		require.NoError(t, err)
		for _, file := range files {
			data, err := os.ReadFile(file)
			require.NoError(t, err)
			for _, chunk := range firstChunks {
				data = bytes.Replace(data, chunk.Data, make([]byte, len(chunk.Data)), 1)
			}
			require.NoError(t, os.WriteFile(file, data, 0o600))
		}
		for range titles / perRun {
			saved, err := backup.Options{Reread: 1}.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
			require.NoError(t, err)
			require.Contains(t, saved.Notes[0], "16 of the versions")
			require.EqualValues(t, perRun, requests.Swap(0))
		}
		restoreLone(t, c, dir, "")
	})
}

func TestABackupDropsOnlyWhatNoSnapshotThatItKeepsNames(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c, weekly, dir := etcd.Start(t, 1, nil), t.TempDir(), t.TempDir()
		keepTwo := func() backup.Snapshot {
			saved, err := backup.Options{Keep: 2}.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
			require.NoError(t, err)
			return saved
		}
		isSaved := func(object title.Object) bool {
			store, err := blob.ReadDisk(filepath.Join(dir, "titles"))
			require.NoError(t, err)
			defer store.Close()
			return store.ReadsAgain(t.Context(), object.Hash)
		}
		old := publish(c, "old", 1)
		keepTwo()
		c.Publish(origintest.DraftOf("trailer", old[:2]), old[:2])
		purge(t, c, "old")
		keepTwo()
		require.True(t, isSaved(old[2]))
		save(t, c, weekly)
		late := publish(c, "late", 2)
		keepTwo()
		require.False(t, isSaved(old[2]))

		restoreLone(t, c, weekly, "")
		keepTwo()
		publish(c, "since", 3)
		fuller, _, _ := strings.Cut(keepTwo().Notes[0], " is kept until you delete it")
		restoreLone(t, c, dir, fuller)
		requirePlays(t, c, "late", late)
		requirePlays(t, c, "trailer", old[:2])
	})
}
