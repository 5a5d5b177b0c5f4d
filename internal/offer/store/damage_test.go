package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

// A picture is the contents of a store's files, by name.
type picture map[string][]byte

var fileNames = []string{DataName, indexNames[0], indexNames[1], TagsName}

func photograph(t *testing.T, fs disk.FS) picture {
	p := picture{}
	for _, name := range fileNames {
		f, err := fs.Open(name)
		require.NoError(t, err)
		size, err := f.Size()
		require.NoError(t, err)
		p[name], err = io.ReadAll(io.NewSectionReader(f, 0, size))
		require.NoError(t, err)
	}
	return p
}

// writeTo writes the picture's files over those on a disk.
func (p picture) writeTo(t *testing.T, fs *disk.Model) *disk.Model {
	for name, b := range p {
		f, err := fs.Open(name)
		require.NoError(t, err)
		_, err = f.WriteAt(b, 0)
		require.NoError(t, err)
	}
	return fs
}

func flip(t *testing.T, fs disk.FS, name string, off int64) {
	f, err := fs.Open(name)
	require.NoError(t, err)
	b := []byte{0}
	_, err = f.ReadAt(b, off)
	require.NoError(t, err)
	b[0] ^= 1 << (off % 8)
	_, err = f.WriteAt(b, off)
	require.NoError(t, err)
}

// requireHonest checks that every copy that a store lists is whole.
func requireHonest(t *testing.T, s *Store, when string) {
	for _, id := range s.Copies() {
		require.NoError(t, s.Verify(id), when)
	}
}

// swap is one round of a store's life: a chunk takes the place of an old one, under a new state.
func swap(t *testing.T, s *Store, round int) {
	old, _ := content(round-2, 1)
	s.Delete(old.ID)
	s.SetState(fmt.Append(nil, "round ", round))
	commit(t, s)
	put(t, s, round, 100, Written)
	commit(t, s)
}

// The index then holds every kind of frame and record, in both files.
func TestAFlippedBitInAnyRecordIsNoticedOrHarmless(t *testing.T) {
	fs := &disk.Model{}
	swap(t, open(t, fs, 1e6), 2)
	whole := open(t, fs, 1e6)
	swap(t, whole, 3)
	swap(t, whole, 4)
	before := photograph(t, fs)
	used := map[string]int{DataName: stampBytes}
	for _, name := range indexNames {
		used[name] = len(bytes.TrimRight(before[name], "\x00"))
	}
	noticed := 0
	for name, length := range used {
		for off := range int64(length) {
			when := fmt.Sprint(name, " at ", off)
			after := before.writeTo(t, &disk.Model{})
			flip(t, after, name, off)
			s := open(t, after, 1e6)
			requireHonest(t, s, when)
			if s.Incarnation() != whole.Incarnation() {
				require.Empty(t, s.State(), when)
				noticed++
				continue
			}
			require.Equal(t, whole.Copies(), s.Copies(), when)
			require.Equal(t, whole.State(), s.State(), when)
		}
	}
	require.EqualValues(t, whole.index.end, noticed, "just the frames in use matter")
}

// checkAges is Open without the luck of its sample, which covers all of a small store and little of a real one.
func checkAges(t *testing.T, fs disk.FS) *Store {
	s, damaged, err := load(fs)
	require.NoError(t, err)
	s.check(damaged, 0)
	return s
}

func TestFilesOfAnyAgesNeverListAChunkThatIsNotThere(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	var ages []picture
	var stores []promise
	for round := 2; round < 9; round++ {
		if round%3 == 0 {
			s = open(t, fs, 1e6) // The index changes files.
		}
		swap(t, s, round)
		ages = append(ages, photograph(t, fs))
		stores = append(stores, promise{s.Copies(), s.State()})
	}
	for data := range ages {
		for first := range ages {
			for second := range ages {
				when := fmt.Sprint("chunks of age ", data, ", index of ages ", first, " and ", second)
				mixed := picture{DataName: ages[data][DataName], indexNames[0]: ages[first][indexNames[0]], indexNames[1]: ages[second][indexNames[1]]}
				after := checkAges(t, mixed.writeTo(t, &disk.Model{}))
				requireHonest(t, after, when)
				if after.Incarnation() == s.Incarnation() {
					require.Contains(t, stores[data:], promise{after.Copies(), after.State()}, when)
				}
				if data == first && first == second {
					require.Equal(t, s.Incarnation(), after.Incarnation(), "a whole folder is sound at any age")
				}
			}
		}
	}
}

// A promise is what a store held at one time.
type promise struct {
	copies []chunk.ID
	state  []byte
}

func TestARollbackUnderTheOpenStoreIsNoticedAndTheIndexWrittenAgain(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	swap(t, s, 2)
	old := photograph(t, fs)
	swap(t, s, 3)
	swap(t, s, 4)
	require.False(t, s.Replaced())

	old.writeTo(t, fs)
	commit(t, s)
	require.True(t, s.Replaced())
	overwritten, _ := content(4, 1)
	require.ErrorIs(t, s.Verify(overwritten.ID), ErrDamaged)
	commit(t, s)
	require.False(t, s.Replaced())
	after := open(t, fs.Crash(nil), 1e6)
	require.Equal(t, "round 4", string(after.State()))
	requireHonest(t, after, "after a restart")
}

func TestAnIndexThatIsRolledBackAloneUnderTheOpenStoreIsWrittenAgain(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	swap(t, s, 2)
	old := photograph(t, fs)
	delete(old, DataName)
	swap(t, s, 3)
	swap(t, s, 4)

	old.writeTo(t, fs)
	commit(t, s)
	after := open(t, fs, 1e6)
	require.Equal(t, s.Incarnation(), after.Incarnation())
	require.Equal(t, promise{s.Copies(), s.State()}, promise{after.Copies(), after.State()})
}

// unstamped makes a store as it was before stamps, with a chunk in the first block.
func unstamped(t *testing.T, size int) (*disk.Model, *Store) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	s.stamped = false
	s.space = space{}
	put(t, s, 1, size, Written)
	put(t, s, 2, 100, Written)
	s.SetState([]byte("placement 7"))
	commit(t, s)
	return fs, s
}

func TestAStoreWithoutAStampGainsOneAndLosesNothingInAPowerCut(t *testing.T) {
	for _, size := range []int{100, blockBytes, 3*blockBytes + 1} {
		for n := 0; ; n++ {
			model, old := unstamped(t, size)
			fs := &cutFS{Model: model, n: model.Calls() + n, rng: rand.New(rand.NewPCG(uint64(n), 0))}
			_, _ = Open(fs, 1e6) // The cut may fail it.
			for _, after := range append(fs.cuts, model.Crash(nil)) {
				s := open(t, after, 1e6)
				require.Equal(t, old.Incarnation(), s.Incarnation())
				require.Equal(t, promise{old.Copies(), old.State()}, promise{s.Copies(), s.State()})
				put(t, s, 3, 2*blockBytes, Written)
				commit(t, s)
				requireHonest(t, s, fmt.Sprint("cut before call ", n))
				_, err := s.readStamp()
				require.NoError(t, err)
			}
			if fs.cuts == nil {
				break
			}
		}
	}
}

func TestReadErrorsDropNoCopyWhileRunningOrAtAStart(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	kept, spare := put(t, s, 1, 5000, Written), put(t, s, 2, 5000, Spare)
	commit(t, s)
	fs.FailReads(func(name string, _ int64, _ int) bool { return name == DataName })
	require.ErrorIs(t, s.Verify(kept), ErrUnreadable)
	require.ErrorIs(t, s.Verify(spare), ErrUnreadable)
	require.Equal(t, Absent, s.Kind(spare), "it can be pulled again")
	commit(t, s)
	after := open(t, fs, 1e6)
	fs.FailReads(nil)
	require.NoError(t, after.Verify(kept))
	require.Equal(t, s.Incarnation(), after.Incarnation())
}

// shortFile reads nothing, as a device that has been unplugged may.
type shortFile struct{ disk.File }

func (shortFile) ReadAt([]byte, int64) (int, error) { return 0, io.EOF }

func TestAShortReadCondemnsOnlyWhatLiesBeyondTheFile(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	first, second := put(t, s, 1, 5000, Written), put(t, s, 2, 5000, Written)
	commit(t, s)
	s.data = shortFile{s.data}
	require.ErrorIs(t, s.Verify(second), ErrUnreadable)

	cut := photograph(t, fs)
	cut[DataName] = cut[DataName][:len(cut[DataName])-1]
	require.Equal(t, []chunk.ID{first}, open(t, cut.writeTo(t, &disk.Model{}), 1e6).Copies())
}

func TestOnlyBadSectorsOfTheIndexAreMended(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	swap(t, s, 2)
	before := photograph(t, fs)
	fs.FailReads(func(string, int64, int) bool { return true })
	_, err := Open(fs, 1e6)
	require.ErrorIs(t, err, ErrUnreadable)
	require.ErrorIs(t, MendIndex(fs), ErrUnreadable)
	fs.FailReads(nil)
	require.Equal(t, before, photograph(t, fs), "a disk that has gone loses nothing")

	current := indexNames[s.index.current]
	fs.FailReads(func(name string, off int64, _ int) bool { return name == current && off == 0 })
	require.NoError(t, MendIndex(fs))
	fs.FailReads(nil)
	after := open(t, fs, 1e6)
	require.NotEqual(t, s.Incarnation(), after.Incarnation())
	require.Empty(t, after.State())
}

func TestAReadOnlyDiskOpensAndCommitsOnceItTakesWrites(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	swap(t, s, 2)
	fs.SetReadOnly(true)
	after := open(t, fs, 1e6)
	require.Equal(t, promise{s.Copies(), s.State()}, promise{after.Copies(), after.State()})
	requireHonest(t, after, "read-only")
	require.ErrorIs(t, after.Commit(), syscall.EROFS)

	fs.SetReadOnly(false)
	swap(t, after, 3)
	again := open(t, fs.Crash(nil), 1e6)
	require.Equal(t, s.Incarnation(), again.Incarnation())
	require.Len(t, again.Copies(), 2)
}
