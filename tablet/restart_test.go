package tablet

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/shelf"
	"velmora.example/roadside.git/tablet/internal/spool"
)

func withSpool(dir string) func(*Config) { return func(c *Config) { c.Spool = dir } }

func (r *rider) address() string { return "http://" + r.w.serve(nil, r.Handler()) }

func TestViewGoesOnAfterARestart(t *testing.T) {
	w := newWorld(t)
	film, spool := w.ladder(6, 4), t.TempDir()
	r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{}))
	top := w.call(http.MethodGet, r.address()+TitlePath("film"), "").Request.URL.Path
	chunk := func(r *rider, index int32) {
		got := w.call(http.MethodGet, r.address()+top+"?mixed=0."+string('0'+index), "")
		require.NoError(t, film.Manifest.Tracks[2].Chunks[index].Verify([]byte(got.body)))
	}
	chunk(r, 0)
	r.until(func() bool {
		return !slices.ContainsFunc(film.Manifest.Tracks[2].Chunks, func(c title.Chunk) bool { return r.held.chunks[c.Hash] == nil })
	})
	r.halt()

	w.ladder(6, 4) // The view stays on its version, and needs no link.
	r = w.rider(withSpool(spool))
	for index := range int32(5) {
		chunk(r, index+1)
	}
}

func TestPlacementNumberOutlastsARestart(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film, spool := w.film(2, 0.2), t.TempDir()
		r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{record: w.record(2)}))
		r.until(func() bool { return r.placement.number().Serial == 2 })

		// The first is not stopped, as in a crash.
		behind := w.ap(&fakeAP{index: 1, record: w.record(1)})
		r = w.rider(withSpool(spool), withCellular(w)).goTo(behind)
		r.play(r.watch(0), film, 0, 2)
		bySource, _ := r.brought()
		require.Zero(t, bySource[Placed])
		require.Equal(t, w.record(2), behind.carried.Load())
	})
}

// damages gives what a power cut or a bad disk may make of a file.
func damages(b []byte) (damaged [][]byte) {
	for _, at := range []int{0, len(spool.Header) - 1, len(spool.Header) + 3, len(b) / 2, len(b) - 1} {
		flipped := slices.Clone(b)
		flipped[at] ^= 1
		damaged = append(damaged, flipped, b[:at], slices.Concat(b[:at], make([]byte, len(b)-at)))
	}
	return slices.DeleteFunc(damaged, func(d []byte) bool { return slices.Equal(d, b) })
}

func TestDamagedSavedFilesAreNeverBelieved(t *testing.T) {
	w := newWorld(t)
	w.film(2, 0.2)
	spool := t.TempDir()
	r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{record: w.record(2)}))
	view, err := r.open(r.limit(), "film", 7)
	require.NoError(t, err)
	id, err := r.add(view)
	require.NoError(t, err)
	r.until(func() bool { return r.placement.number().Serial == 2 })
	r.halt()

	// A sound twin could hide that a damaged file is believed, so each is first tried alone.
	whole, err := os.ReadFile(filepath.Join(spool, placementFile))
	require.NoError(t, err)
	for _, name := range []string{placementFile, placementTwin} {
		for _, damaged := range damages(whole) {
			alone := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(alone, name), damaged, 0o600))
			r := w.rider(withSpool(alone))
			require.Zero(t, r.placement.number())
			r.halt()
		}
	}
	for _, name := range []string{placementFile, placementTwin, id + seat.ViewSuffix} {
		path := filepath.Join(spool, name)
		good, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, damaged := range damages(good) {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			r := w.rider(withSpool(spool))
			require.Equal(t, w.record(2).Number, r.placement.number())
			require.Equal(t, name != id+seat.ViewSuffix, r.viewAt(id) != nil)
			r.halt()
		}
		// A power cut in mid-write leaves the old file, and some of the new one beside it.
		require.NoError(t, os.WriteFile(path, good, 0o600))
		require.NoError(t, os.WriteFile(path+".new", good[:len(good)/2], 0o600))
	}
	r = w.rider(withSpool(spool))
	require.Equal(t, w.record(2).Number, r.placement.number())
	require.Equal(t, int32(7), r.viewAt(id).chosen.Label)
	r.goTo(w.ap(&fakeAP{record: w.record(3)})).until(func() bool { return r.placement.number().Serial == 3 })
	require.Equal(t, w.record(3).Number, w.rider(withSpool(spool)).placement.number())
}

func TestPlacementNumberOutlastsTheLossOfEitherFileInTurn(t *testing.T) {
	w := newWorld(t)
	spool := t.TempDir()
	r := w.rider(withSpool(spool))
	require.NoError(t, r.spool.Save(placementTwin, w.record(1))) // as after a power cut between the two writes
	require.NoError(t, r.spool.Save(placementFile, w.record(2)))
	require.Equal(t, w.record(2).Number, w.rider(withSpool(spool)).placement.number())
	for _, lost := range []string{placementFile, placementTwin} {
		require.NoError(t, os.Remove(filepath.Join(spool, lost)))
		require.Equal(t, w.record(2).Number, w.rider(withSpool(spool)).placement.number(), lost)
	}
}

func TestAnotherClustersPlacementIsForgotten(t *testing.T) {
	w := newWorld(t)
	spool := t.TempDir()
	forged := w.record(2)
	forged.Number.Serial = 9
	require.NoError(t, w.rider(withSpool(spool)).spool.Save(placementFile, forged))
	require.True(t, w.rider(withSpool(spool)).placement.number().IsZero())
}

func TestRestartDropsSpoiltChunksAndKeepsToItsCapacity(t *testing.T) {
	w := newWorld(t)
	film, spool := w.film(8, 4), t.TempDir()
	a := w.ap(&fakeAP{})
	r := w.rider(withSpool(spool)).goTo(a)
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 8 })
	r.halt()
	chunks, files := film.Manifest.Tracks[0].Chunks, shelf.Disk(spool)
	require.NoError(t, os.Truncate(files.Path(chunks[1].Hash), 0))
	require.NoError(t, os.Truncate(files.Path(chunks[2].Hash), 100))
	require.NoError(t, os.WriteFile(files.Path(chunks[3].Hash), make([]byte, chunkBytes), 0o600))

	r = w.rider(withSpool(spool))
	r.until(func() bool { return r.held.stored == 5*chunkBytes })
	r.play(r.goTo(a).watch(0), film, 0, 8)
	bySource, _ := r.brought()
	require.Equal(t, map[Source]int64{Placed: 3 * chunkBytes}, bySource)
	r.halt()

	w.rider(withSpool(spool), withRoom(3))
	left, err := spooled(spool, shelf.Suffix)
	require.NoError(t, err)
	require.Len(t, left, 3)
}

func TestOnlyTheLatestViewsAreKept(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	spool := t.TempDir()
	view, err := w.rider(withCellular(w)).open(t.Context(), "film", 0)
	require.NoError(t, err)
	for range 2 {
		r := w.rider(withSpool(spool))
		for range seat.RememberedViews/2 + 3 {
			another := r.newView(view.edition, playback.Ticket{Permit: view.permit})
			_, err = r.add(another)
			require.NoError(t, err)
		}
	}
	left, err := spooled(spool, seat.ViewSuffix)
	require.NoError(t, err)
	require.Len(t, left, seat.RememberedViews)
}

// A misdirected write leaves a whole, sound file under another name.
func TestAViewIsNotRecalledFromAnothersFile(t *testing.T) {
	w := newWorld(t)
	spool := t.TempDir()
	r := w.rider(withSpool(spool), withCellular(w))
	var ids []string
	for range 2 {
		w.film(2, 4)
		view, err := r.open(r.limit(), "film", 0)
		require.NoError(t, err)
		id, err := r.add(view)
		require.NoError(t, err)
		ids = append(ids, id)
	}
	r.halt()
	later, err := os.ReadFile(filepath.Join(spool, ids[1]+seat.ViewSuffix))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(spool, ids[0]+seat.ViewSuffix), later, 0o600))

	r = w.rider(withSpool(spool))
	require.True(t, r.viewAt(ids[0]) == nil, "it would play another version")
	require.NotNil(t, r.viewAt(ids[1]))
}
