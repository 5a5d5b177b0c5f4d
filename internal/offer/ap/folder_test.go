package ap

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// A folder is the contents of an access point's files, by their paths within it.
type folder map[string][]byte

func readFolder(t testing.TB, dir string) folder {
	files := folder{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	}))
	return files
}

// writeInPlace keeps each file's inode, as a snapshot or `cp` does.
func (f folder) writeInPlace(t *testing.T, dir string) {
	for path, content := range f {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, path), content, 0o600))
	}
}

// A life is a site that has served one film, then none, and now another, which lies where the first did.
type life struct {
	*site
	films  [2]film
	record *placement.Record
	young  folder
}

func newLife(o *testOrigin) *life {
	l := &life{site: o.site(0), films: [2]film{o.publish("a", 1, 6, 5000), o.publish("b", 1, 6, 5000)}}
	o.place(0, 1, o.part(duty.Origin, l.films[0]))
	l.stop()
	l.young = readFolder(o.t, l.config.Dir)
	l.start()
	l.record = o.place(0, 2, o.part(duty.Origin, l.films[1]))
	return l
}

// requireHonestStart opens the folder without running, so that nothing can cover up a wrong offer.
func (l *life) requireHonestStart() {
	d, err := New(l.config)
	require.NoError(l.t, err)
	defer func() { require.NoError(l.t, d.close()) }()
	for _, id := range d.Offered() {
		require.Equal(l.t, l.films[d.Number().Serial-1].id, id.Track)
		require.NoError(l.t, d.store.Verify(id))
	}
}

func (l *life) requireHealed() {
	eventually(l.t, func() bool { return l.Number() == l.record.Number && len(l.Offered()) == len(l.films[1].chunks) })
	v := l.visit(1, l.record)
	for i := range l.films[1].chunks {
		require.True(l.t, v.mustGet(l.films[1], int32(i)))
	}
}

var folderFiles = []string{"store/chunks", "store/tags", "store/index.0", "store/index.1", "blobs/chunks", "blobs/index.0", "blobs/index.1", "lock", "withheld", "withheld.copy"}

func TestAnyFileThatIsRolledBackDamagedOrLostCostsOnlyTime(t *testing.T) {
	harms := map[string]func(young, now []byte) []byte{
		"rolled back": func(young, _ []byte) []byte { return young },
		"emptied":     func(_, _ []byte) []byte { return nil },
		"cut short":   func(_, now []byte) []byte { return now[:min(len(now)/2, 100)] },
		"flipped": func(_, now []byte) []byte {
			flipped := append(now, 0) // A file that was missing gets a byte.
			for off := 0; off < len(flipped); off = 2*off + 1 {
				flipped[off] ^= 1
			}
			return flipped
		},
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, o *testOrigin) {
				l := newLife(o)
				l.stop()
				now := readFolder(t, l.config.Dir)
				paths := slices.Clone(folderFiles)
				for _, table := range l.controller.station.Tables() {
					paths = append(paths, "tables/"+table.String())
				}
				for path := range now { // The last placement's table stays until the next order.
					if strings.HasPrefix(path, "tables/") {
						paths = append(paths, path)
					}
				}
				paths = slices.Compact(slices.Sorted(slices.Values(paths)))
				require.Subset(t, paths, slices.Collect(maps.Keys(now)), "each kind of file is tried")
				for _, path := range paths {
					t.Log(path)
					now.writeInPlace(t, l.config.Dir)
					folder{path: harm(l.young[path], slices.Clone(now[path]))}.writeInPlace(t, l.config.Dir)
					l.requireHonestStart()
					l.start()
					l.requireHealed()
					l.stop()
				}
			})
		})
	}
}

func TestAWholeFolderRolledBackServesItsOldPlacementUntilItHearsOfTheNew(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		l := newLife(o)
		l.stop()
		require.NoError(t, os.RemoveAll(l.config.Dir))
		l.young.writeInPlace(t, l.config.Dir)
		l.requireHonestStart()
		l.start()
		l.requireHealed()
	})
}

func TestAFolderRolledBackUnderARunningAccessPointIsFilledAgainUnasked(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		l := newLife(o)
		gets := l.origin.chunkGets.Load()
		l.young.writeInPlace(t, l.config.Dir)
		eventually(t, func() bool { return l.origin.chunkGets.Load() >= gets+int64(len(l.films[1].chunks)) })
		l.requireHealed()
		l.stop()
		l.requireHonestStart()
		l.start()
		require.Equal(t, l.record.Number, l.Number())
	})
}
