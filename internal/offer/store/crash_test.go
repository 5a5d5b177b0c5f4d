package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

// promises is what a store has told its caller.
type promises struct {
	stored map[chunk.ID]bool // reported durable, and not deleted since
	states []string          // the last committed state, and those tried since
}

// churn stores, deletes and switches state, so that space is reused and the index changes files.
// It carries on after errors, and calls check after every commit.
func churn(fs disk.FS, check func(promises)) {
	p := promises{stored: map[chunk.ID]bool{}, states: []string{""}}
	defer func() { check(p) }()
	s, err := Open(fs, 60_000)
	if err != nil {
		return
	}
	for round := range 10 {
		for n := 2 * round; n < 2*round+2; n++ {
			c, b := content(n, 3000+n*300)
			if s.Put(c, Kind(1+n%2), bytes.NewReader(b)) == nil {
				s.Keep(c.ID)
			}
			old, _ := content(n-4, 1)
			s.Delete(old.ID)
			delete(p.stored, old.ID)
		}
		state := fmt.Sprintf("%15000d", round)
		s.SetState([]byte(state))
		p.states = append(p.states, state)
		err := s.Commit()
		for _, id := range s.Copies() {
			p.stored[id] = true
		}
		if err == nil {
			p.states = []string{state}
		}
		check(p)
	}
}

// requireKept looks at the disk without Open's repairs, which would hide a broken write order.
func requireKept(t *testing.T, fs disk.FS, p promises, when string) {
	s, damaged, err := load(fs)
	require.NoError(t, err, when)
	require.False(t, damaged, when)
	require.Contains(t, p.states, string(s.State()), when)
	for _, id := range s.Copies() {
		require.NoError(t, s.Verify(id), when)
	}
	for id := range p.stored {
		require.Equal(t, Copy, s.Kind(id), when)
	}
}

func countCalls() int {
	fs := &disk.Model{}
	churn(fs, func(promises) {})
	return fs.Calls()
}

// cutFS takes pictures of a disk as power cuts just before its n-th call would leave it. A sync
// that fails loses its writes, so failing the call alone would never show a torn one.
type cutFS struct {
	*disk.Model
	n    int
	rng  *rand.Rand
	cuts []*disk.Model
}

type cutFile struct {
	disk.File
	fs *cutFS
}

func (c *cutFS) Open(name string) (disk.File, error) {
	f, err := c.Model.Open(name)
	return cutFile{f, c}, err
}

func (c *cutFS) step() {
	if c.cuts == nil && c.Calls() >= c.n {
		c.cuts = []*disk.Model{c.Crash(nil), c.Crash(c.rng), c.Crash(c.rng), c.Crash(c.rng)}
		c.Fail(1, math.MaxInt32/2) // Its end must fit an int of 32 bits.
	}
}

func (f cutFile) WriteAt(p []byte, off int64) (int, error) {
	f.fs.step()
	return f.File.WriteAt(p, off)
}

func (f cutFile) Sync() error {
	f.fs.step()
	return f.File.Sync()
}

func TestPowerCutAtEveryStepOfStoringAndSwitching(t *testing.T) {
	for n := range countCalls() {
		fs := &cutFS{Model: &disk.Model{}, n: n, rng: rand.New(rand.NewPCG(uint64(n), 0))}
		var last promises
		churn(fs, func(p promises) { last = p })
		for _, after := range fs.cuts {
			requireKept(t, after, last, fmt.Sprint("cut before call ", n))
			put(t, open(t, after, 1e6), 99, 100, Written)
		}
	}
}

func TestFailureOfEveryDiskCallThenPowerCut(t *testing.T) {
	for n := 1; n <= countCalls(); n++ {
		fs, rng := &disk.Model{}, rand.New(rand.NewPCG(uint64(n), 0))
		fs.Fail(n, 1+n%3)
		churn(fs, func(p promises) { requireKept(t, fs.Crash(rng), p, fmt.Sprint("call ", n, " failed")) })
	}
}

func TestDamagedIndexNeverNamesOverwrittenBytes(t *testing.T) {
	fs := &disk.Model{}
	churn(fs, func(promises) {})
	whole := open(t, fs, 1e6)
	put(t, whole, 50, 100, Written)
	commit(t, whole)
	require.NoError(t, whole.index.files[whole.index.current].Sync())
	for _, off := range []int64{0, 7, 100, whole.index.end - 60, whole.index.end - 1} {
		after := fs.Crash(nil)
		f, err := after.Open(indexNames[whole.index.current])
		require.NoError(t, err)
		_, err = f.WriteAt([]byte{0xee}, off)
		require.NoError(t, err)
		s := open(t, after, 1e6)
		require.NotEqual(t, whole.Incarnation(), s.Incarnation(), "offset %d", off)
		require.Empty(t, s.State())
		for _, id := range s.Copies() {
			require.NoError(t, s.Verify(id))
		}
		require.Equal(t, s.Incarnation(), open(t, after, 1e6).Incarnation(), "the damage is repaired for good")
	}
}

func TestZeroFilledChunkFileIsFoundAtStart(t *testing.T) {
	for what, from := range map[string]int64{"the stamp and the first chunk": 0, "the first chunk alone": blockBytes} {
		fs := &disk.Model{}
		s := open(t, fs, 1e6)
		put(t, s, 1, 4096, Written)
		intact := put(t, s, 2, 4096, Written)
		commit(t, s)
		_, err := s.data.WriteAt(make([]byte, 2*blockBytes-from), from)
		require.NoError(t, err)
		after := open(t, fs, 1e6)
		require.Equal(t, []chunk.ID{intact}, after.Copies(), what)
		require.NotEqual(t, s.Incarnation(), after.Incarnation(), what)
	}
}
