package store

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/disk"
)

// wornDisk has blocks in one file that take no write. The next sync says so, or with atOnce the write itself.
type wornDisk struct {
	disk.FS
	name   string
	dead   []int64
	atOnce bool
}

type wornFile struct {
	disk.File
	disk   *wornDisk
	failed bool
}

func (d *wornDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if name == d.name {
		f = &wornFile{File: f, disk: d}
	}
	return f, err
}

func (d *wornDisk) Rename(from, to string) error {
	if from == d.name {
		d.name = to
	}
	return d.FS.Rename(from, to)
}

func (f *wornFile) WriteAt(p []byte, off int64) (int, error) {
	for _, block := range f.disk.dead {
		if off >= (block+1)*blockBytes || off+int64(len(p)) <= block*blockBytes {
			continue
		}
		if f.disk.atOnce {
			return 0, syscall.EIO
		}
		f.failed = true
		return len(p), nil
	}
	return f.File.WriteAt(p, off)
}

func (f *wornFile) Sync() error {
	if f.failed {
		f.failed = false
		return syscall.EIO
	}
	return f.File.Sync()
}

// fillInRounds puts the chunks that are missing, and commits, again and again as a filler does.
func fillInRounds(s *Store, chunks, size, rounds int) {
	for range rounds {
		for n := range chunks {
			c, b := content(n, size)
			if s.Kind(c.ID) == Absent {
				_ = s.Put(c, Written, bytes.NewReader(b))
			}
		}
		_ = s.Commit()
	}
}

func TestDeadSectorsCostOnlyTheRoomAroundThem(t *testing.T) {
	const size, quota = 4 * blockBytes, 24 * 4 * blockBytes
	for name, atOnce := range map[string]bool{"the write fails": true, "the sync fails": false} {
		t.Run(name, func(t *testing.T) {
			model := &disk.Model{}
			fs := &wornDisk{FS: model, name: DataName, dead: []int64{2, 31}, atOnce: atOnce}
			s := open(t, fs, quota)
			fillInRounds(s, 20, size, 8)
			require.Len(t, s.Copies(), 20)
			after := open(t, model.Crash(nil), quota)
			for _, id := range s.Copies() {
				require.NoError(t, after.Verify(id))
			}
			length, err := s.data.Size()
			require.NoError(t, err)
			require.LessOrEqual(t, length, int64(quota+blockBytes))

			fillInRounds(s, 0, size, 250)
			require.EqualValues(t, quota-2*blockBytes, s.Usage().Quota, "only the dead blocks stay aside")
			fs.dead = nil
			fillInRounds(s, 0, size, 500)
			require.EqualValues(t, quota, s.Usage().Quota)
		})
	}
}

func TestWritesThatFailForAWhileLeaveAllTheRoom(t *testing.T) {
	const chunks, size = 40, 4 * blockBytes
	fs := &wornDisk{FS: &disk.Model{}, name: DataName, atOnce: true}
	s := open(t, fs, chunks*size)
	for block := range int64(5 * chunks) {
		fs.dead = append(fs.dead, block)
	}
	for n := range 2 * chunks {
		c, b := content(n, size)
		require.ErrorIs(t, s.Put(c, Written, bytes.NewReader(b)), syscall.EIO)
	}
	fs.dead = nil
	require.EqualValues(t, chunks*size, s.Usage().Quota)
	for n := range chunks { // A store of blobs is never committed.
		c, b := content(n, size)
		require.NoError(t, s.Put(c, Written, bytes.NewReader(b)))
	}
	length, err := s.data.Size()
	require.NoError(t, err)
	require.LessOrEqual(t, length, int64(chunks*size+blockBytes))
}

func TestADeadSectorUnderTheStampOrTheIndexStopsNoFilling(t *testing.T) {
	for _, name := range []string{DataName, indexNames[0], indexNames[1]} {
		for _, atOnce := range []bool{true, false} {
			model := &disk.Model{}
			fs := &wornDisk{FS: model, name: name, atOnce: atOnce}
			for run := 1; run <= 3; run++ { // Each start writes a snapshot.
				s := open(t, fs, 1e6)
				fs.dead = []int64{0}
				fillInRounds(s, 10*run, blockBytes, 4)
				require.Len(t, s.Copies(), 10*run, name)
				after := open(t, model.Crash(nil), 1e6)
				require.Equal(t, s.Copies(), after.Copies(), name)
				require.Equal(t, s.Incarnation(), after.Incarnation(), name)
			}
		}
	}
}

func TestTheStampIsKeptUpAgainAfterAFaultThatPasses(t *testing.T) {
	fs := &wornDisk{FS: &disk.Model{}, name: DataName}
	s := open(t, fs, 1e6)
	fs.dead = []int64{0}
	fillInRounds(s, 10, blockBytes, 4)
	fs.dead = nil
	fillInRounds(s, 20, blockBytes, firstRest)
	found, err := s.readStamp()
	require.NoError(t, err)
	require.True(t, found.matches(s.index.number))
}

func TestAFailureOrPowerCutAtEveryStepOfReplacingAnIndexFile(t *testing.T) {
	for n := 1; n < 40; n++ {
		for _, failing := range []int{1, 1000} {
			model, rng := &disk.Model{}, rand.New(rand.NewPCG(uint64(n), 0))
			first := open(t, model, 1e6)
			fillInRounds(first, 1, blockBytes, 1)
			s := open(t, &wornDisk{FS: model, name: indexNames[1-first.index.current], dead: []int64{0}}, 1e6)
			model.Fail(n, failing)
			for chunks := 2; chunks <= 6; chunks++ {
				fillInRounds(s, chunks, blockBytes, 1)
				for _, cut := range []*disk.Model{model.Crash(nil), model.Crash(rng), model.Crash(rng)} {
					require.Subset(t, open(t, cut, 1e6).Copies(), s.Copies(), "from call %d", n)
				}
			}
			require.True(t, failing > 1 || len(s.Copies()) >= 5, "call %d has stopped the filling", n)
		}
	}
}

func TestAnIndexGrowsPastADeadSector(t *testing.T) {
	fs := &wornDisk{FS: &disk.Model{}, name: indexNames[0], atOnce: true}
	s := open(t, fs, 1e7)
	fs.dead = []int64{s.index.sizes[0] / blockBytes}
	fillInRounds(s, 2000, 100, 8)
	require.Len(t, s.Copies(), 2000)
}

func TestAnIndexIsMendedThoughItsSectorTakesNoWrite(t *testing.T) {
	model := &disk.Model{}
	fillInRounds(open(t, model, 1e6), 10, blockBytes, 1)
	const unused = 5
	fs := &wornDisk{FS: model, name: indexNames[1], dead: []int64{unused}}
	model.FailReads(func(name string, off int64, n int) bool {
		return name == fs.name && off <= unused*blockBytes && unused*blockBytes < off+int64(n)
	})
	require.NoError(t, MendIndex(fs))
	require.Len(t, open(t, fs, 1e6).Copies(), 10)
}
