package origin_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// filesIn gives the hash of each file in a folder.
func filesIn(t *testing.T, dir string) map[string]title.Hash {
	files := map[string]title.Hash{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = title.Sum(data)
		return err
	}))
	return files
}

// spoilTitlePages changes each page of a stopped node's database that names the film.
func spoilTitlePages(t *testing.T, dir string, spoil func(page []byte)) {
	path := filepath.Join(dir, databaseFile)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for size, at := os.Getpagesize(), 0; at < len(data); at += size {
		if binary.NativeEndian.Uint64(data[at:]) != uint64(at/size) { // It is unused, or the rest of a long one.
			continue
		}
		further := int(binary.NativeEndian.Uint32(data[at+12:]))
		page := data[at : at+(1+further)*size]
		if bytes.Contains(page, []byte(titleKey.text)) {
			spoil(page)
		}
	}
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func changeState(t *testing.T, dir, field string, value any) {
	state := readState(t, dir)
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	state[field] = encoded
	writeState(t, dir, state)
}

func TestASalvageRefusesWhatAStartWouldAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := startStocked(t, 3)
	s.records(t, 0) // The node's checksum then covers them all.
	s.Stop(0, 1, 2)
	dropLastRecord := func(page []byte) { binary.NativeEndian.PutUint16(page[10:], binary.NativeEndian.Uint16(page[10:])-1) }
	for name, test := range map[string]struct {
		spoil func(t *testing.T, dir string)
		cause string
	}{
		"a page's count": {func(t *testing.T, dir string) { spoilTitlePages(t, dir, dropLastRecord) }, "etcd's database: page"},
		"a zeroed page":  {func(t *testing.T, dir string) { spoilTitlePages(t, dir, func(page []byte) { clear(page) }) }, "etcd's database: page"},
		"a value":        {mountedValue.flip, "fails its checksum"},
		"an older log":   {func(t *testing.T, dir string) { changeState(t, dir, "applied", 1<<30) }, "etcd's log ends at entry"},
		"another's etcd": {func(t *testing.T, dir string) { changeState(t, dir, "name", "origin2") }, "are those of the node at"},
		"a half rejoin":  {func(t *testing.T, dir string) { changeState(t, dir, "phase", admit.Rejoining) }, "not yet caught up"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := copyOf(t, s.Cluster, 0)
			test.spoil(t, dir)
			before := filesIn(t, dir)
			_, err := origin.Salvage(t.Context(), origin.Storage{Dir: dir}, s.Authority.Bundle)
			require.ErrorContains(t, err, test.cause)
			require.Equal(t, before, filesIn(t, dir))
		})
	}
}

func TestASalvageTakesASoundDatabaseWhoseStateIsLost(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		s := startStocked(t, 1)
		s.Stop(0)
		require.NoError(t, os.Remove(filepath.Join(s.Configs[0].Dir, "member.json")))
		require.NoError(t, salvageFirst(t, s.Cluster))
		s.StartAll()
		requirePlays(t, s.Cluster, "film", s.film)
	})
}
