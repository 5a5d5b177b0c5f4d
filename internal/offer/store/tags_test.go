package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

const taggedBytes = 10*pieceBytes + 123

// countReads gives the number of bytes that are read from the chunk file from now on.
func countReads(fs *disk.Model) *int {
	read := 0
	fs.FailReads(func(name string, _ int64, n int) bool {
		if name == DataName {
			read += n
		}
		return false
	})
	return &read
}

func stream(s *Store, id chunk.ID) ([]byte, error) {
	r, err := s.Stream(id)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return readAll(r)
}

func TestAChunkIsReadOnceAsItIsSentAlsoAfterARestartAndWhenItIsScattered(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e7)
	for n := range 40 {
		put(t, s, 100+n, 3*blockBytes, Spare)
	}
	for n := 0; n < 40; n += 2 {
		c, _ := content(100+n, 1)
		s.Evict(c.ID)
	}
	ids := []chunk.ID{put(t, s, 0, taggedBytes, Written), put(t, s, 1, taggedBytes, Written)}
	require.Greater(t, len(s.find(ids[0]).extents()), 10)
	commit(t, s)
	require.NoError(t, s.Close())

	s = open(t, fs, 1e7)
	for n, id := range ids {
		read := countReads(fs)
		r, err := s.Stream(id)
		require.NoError(t, err)
		require.Equal(t, pieceBytes, *read, "the first piece can go")
		got, err := readAll(r)
		require.NoError(t, err)
		_, want := content(n, taggedBytes)
		require.Equal(t, want, got)
		require.Equal(t, taggedBytes, *read)
	}
}

func TestNoWrongByteIsGivenWhereverTheDamageLies(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		fs := &disk.Model{}
		s := open(t, fs, 1e7)
		id := put(t, s, 1, taggedBytes, Written)
		commit(t, s)
		at := rng.Int64N(taggedBytes)
		flip(t, fs, DataName, int64(s.find(id).extents()[0].first)*blockBytes+at)
		if rng.IntN(2) == 0 {
			flip(t, fs, TagsName, 1+rng.Int64N(11*tagBytes))
		}
		got, err := stream(s, id)
		require.ErrorIs(t, err, ErrDamaged)
		_, want := content(1, taggedBytes)
		require.LessOrEqual(t, int64(len(got)), at)
		require.Equal(t, string(want[:len(got)]), string(got))
		require.Equal(t, Absent, s.Kind(id))
	}
}

func TestAnEarlierChunksBytesAndTagsDoNotPassForALaterOnes(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e7)
	earlier := put(t, s, 1, taggedBytes, Spare)
	old := photograph(t, fs)
	s.Evict(earlier)
	later := put(t, s, 2, taggedBytes, Spare)
	picture{DataName: old[DataName], TagsName: old[TagsName]}.writeTo(t, fs)
	got, err := stream(s, later)
	require.ErrorIs(t, err, ErrDamaged)
	require.Empty(t, got)
}

func TestAFaultOfTheTagsCostsOnlyTime(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, *disk.Model) *disk.Model{
		"none, as an earlier release left it": func(t *testing.T, fs *disk.Model) *disk.Model {
			files := photograph(t, fs)
			delete(files, TagsName)
			return files.writeTo(t, &disk.Model{})
		},
		"damaged": func(t *testing.T, fs *disk.Model) *disk.Model {
			flip(t, fs, TagsName, 5*tagBytes)
			return fs
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := &disk.Model{}
			s := open(t, fs, 1e7)
			id := put(t, s, 1, taggedBytes, Written)
			commit(t, s)
			fs = harm(t, fs)
			s = open(t, fs, 1e7)
			_, want := content(1, taggedBytes)
			got, err := stream(s, id)
			require.NoError(t, err)
			require.Equal(t, want, got)

			r, err := s.Open(id)
			require.NoError(t, err)
			r.MendTags()
			r.Close()
			read := countReads(fs)
			_, err = stream(s, id)
			require.NoError(t, err)
			require.Equal(t, taggedBytes, *read, "once they are mended")

			fs.FailReads(func(name string, _ int64, _ int) bool { return name == TagsName })
			got, err = stream(s, id)
			require.NoError(t, err)
			require.Equal(t, want, got)
		})
	}
}

// aheadDisk notes the runs of its chunk file that it is told to read ahead.
type aheadDisk struct {
	disk.FS
	told [][2]int64
}

type aheadFile struct {
	disk.File
	disk *aheadDisk
}

func (d *aheadDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return aheadFile{f, d}, err
}

func (f aheadFile) ReadAhead(off, n int64) { f.disk.told = append(f.disk.told, [2]int64{off, n}) }

func TestTheDiskReadsAheadWithinTheChunkAndNothingTwice(t *testing.T) {
	const size = 30*pieceBytes + 1
	fs := &aheadDisk{FS: &disk.Model{}}
	s := open(t, fs, 1e7)
	id := put(t, s, 1, size, Spare)
	r, err := s.Stream(id)
	require.NoError(t, err)
	first := int64(s.find(id).extents()[0].first) * blockBytes
	require.Equal(t, [][2]int64{{first, aheadPieces * pieceBytes}}, fs.told)
	_, err = readAll(r)
	require.NoError(t, err)
	next := first
	for _, run := range fs.told {
		require.Equal(t, next, run[0])
		next += run[1]
	}
	require.Equal(t, first+size, next)
}

func TestTheScrubFindsWrongBytesThatCameWithTheirTags(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e7)
	id := put(t, s, 1, taggedBytes, Written)
	commit(t, s)
	e := s.find(id)
	at := int64(e.extents()[0].first) * blockBytes
	flip(t, fs, DataName, at+1)
	piece, forged := make([]byte, pieceBytes), s.readTags(e)
	_, err := s.data.ReadAt(piece, at)
	require.NoError(t, err)
	le.PutUint64(forged, e.tagOf(0, piece))
	s.writeTags(e, forged)
	require.ErrorIs(t, s.Verify(id), ErrDamaged)
	require.Equal(t, Absent, s.Kind(id))
}
