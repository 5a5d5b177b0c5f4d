package tablet

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/server"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

func TestAManifestGoesOnFromWhereItsLastCallerAndAccessPointLeftIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		const first = 700
		encoded, begun := w.bytesOf(w.current["film"].Manifest), make(chan struct{})
		r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
			rw.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
			_, _ = rw.Write(encoded[:first])
			_ = http.NewResponseController(rw).Flush()
			time.AfterFunc(time.Second/2, sync.OnceFunc(func() { close(begun) }))
			<-r.Context().Done()
		}}))
		impatient, giveUp := context.WithCancel(t.Context())
		go func() {
			<-begun
			giveUp()
		}()
		_, err := r.open(impatient, "film", 0)
		require.Error(t, err)

		var asked atomic.Value
		r.goTo(w.ap(&fakeAP{index: 1, blob: func(rw http.ResponseWriter, r *http.Request) {
			asked.Store(r.Header.Get("Range"))
			w.blob(rw, r)
		}})).watch(0)
		require.Equal(t, "bytes=700-", asked.Load())
	})
}

func TestAnAtlasGoesOnFromWhereItWasCutOff(t *testing.T) {
	w := newWorld(t)
	digest := w.street()
	encoded := w.bytesOf(*digest)
	a := w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			w.blob(rw, r)
			return
		}
		rw.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		_, _ = rw.Write(encoded[:len(encoded)/2])
	}})
	a.atlas.Store(digest)
	r := w.rider().goTo(a)
	_, _ = r.Follow(r.limit(), Route{Course: []Position{onStreet(0), onStreet(3)}}) // It is kept until the atlas has come.
	r.until(func() bool {
		r.refreshAtlas()
		return r.follower.atlas != nil
	})
}

func TestAListIsCurrentOnlyByALookUpOfItsOwn(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.list("withdrawn")
		var lookups atomic.Int32
		r := w.rider().goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) {
			if lookups.Add(1) != 2 {
				w.lookup(rw, r)
				return
			}
			<-r.Context().Done()
		}}))
		address := r.address() + "/titles"
		require.Contains(t, w.call(http.MethodGet, address, "").body, "withdrawn")
		require.Contains(t, w.call(http.MethodGet, address, "").body, `"current":false`)
		w.list()
		w.call(http.MethodGet, address, "")
		require.Eventually(t, func() bool { return lookups.Load() == 3 }, link.OpenTimeout/2, time.Millisecond, "the one under way began before the change")
	})
}

func TestCellularConnectionsThatHaveDiedAreReplaced(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.film(100, 4)
		var dead atomic.Pointer[atomic.Bool]
		dead.Store(new(atomic.Bool))
		r := w.rider(withCellular(w), withRoom(3), func(c *Config) {
			c.Cellular.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := w.dial(ctx, network, address)
				return freezableConn{conn, dead.Load()}, err
			}
		})
		v := r.watch(0)
		r.play(v, film, 0, 1)
		r.until(func() bool { return len(r.loaders[0].gets) == 0 })
		dead.Swap(new(atomic.Bool)).Store(true)
		soon, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := v.Chunk(soon, 50)
		require.NoError(t, err)
	})
}

func TestReadingAheadComesBackWhenTheDiskHasRoom(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.film(12, 4)
		r := w.rider().goToSite()
		disk := &smallShelf{Shelf: r.held.shelf}
		r.locked(func() { r.held.shelf = disk })
		v := r.watch(0)
		_, err := v.Chunk(r.limit(), 0)
		require.Error(t, err)
		r.locked(func() { r.held.shelf = disk.Shelf })
		r.play(v, film, 0, 1)
		r.until(func() bool { return r.held.chunks[film.Manifest.Tracks[0].Chunks[11].Hash] != nil })
	})
}

func TestViewsKeepTheSpoolWithinTheCapacity(t *testing.T) {
	w := newWorld(t)
	const capacity = 2e6
	spool := t.TempDir()
	r := w.rider(withSpool(spool), withCellular(w), withRoom(capacity/chunkBytes))
	begin := func() string {
		view, err := r.open(r.limit(), "film", 0)
		require.NoError(t, err)
		id, err := r.add(view)
		require.NoError(t, err)
		files, err := spooled(spool, "")
		require.NoError(t, err)
		var size int64
		for _, file := range files {
			size += file.Size()
		}
		require.Less(t, size, int64(capacity+seat.SmallFiles))
		return id
	}
	republish := func() {
		film, err := publish.Synthetic("film", w.current["film"].Version, 12_000, 50, 4)
		require.NoError(t, err)
		w.publish(film)
	}
	republish()
	first := begin()
	for range 8 {
		begin()
	}
	require.True(t, slices.ContainsFunc(r.seats.Own.Views.Describe(), func(v seat.ViewInfo) bool { return v.ID == first }), "views of one version share its manifest")
	for range 8 {
		republish()
		begin()
	}
}

func TestAnEarlierReleasesViewGoesOn(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	spool := t.TempDir()
	require.NoError(t, w.unrun(spool).spool.Save("old"+seat.ViewSuffix, map[int]any{1: w.bytesOf(w.current["film"].Manifest), 2: 7}))
	require.Equal(t, int32(7), w.unrun(spool).viewAt("old").chosen.Label)
}

func TestReadinessFollowsWhatTheTabletLastLearned(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	var revoked, unwritable atomic.Bool
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		if revoked.Load() {
			wire.WriteError(rw, r, wire.Errorf(http.StatusForbidden, "it was revoked"))
		}
		return revoked.Load()
	}
	r := w.rider(withSpool(t.TempDir()), withCellular(w))
	r.readOnlyWhile(&unwritable)
	open := func() int { return w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode }

	unwritable.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, open())
	require.ErrorIs(t, r.ready(t.Context()), syscall.EROFS)
	unwritable.Store(false)
	require.NoError(t, r.ready(t.Context()))

	revoked.Store(true)
	v := r.watch(0)
	w.revoked.Store(true)
	_, err := v.Chunk(r.limit(), 0)
	require.Error(t, err)
	require.ErrorContains(t, r.ready(t.Context()), "it was revoked")
	revoked.Store(false)
	w.revoked.Store(false)
	v.Close()
	r.until(func() bool { return r.held.reserved == 0 })

	r.locked(func() { r.links.NoteSitesAnswer(wire.Errorf(http.StatusForbidden, "an access point is behind")) })
	require.Equal(t, http.StatusOK, open())
	require.NoError(t, r.ready(t.Context()))
}

func TestAChunkThatTheSpoolCantTakeBlamesTheTablet(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 4)
	spool := t.TempDir()
	r := w.rider(withCellular(w), withSpool(spool))
	urls := r.chunkURLs()
	r.locked(func() { r.held.shelf = shelf.Disk(spool + "/missing") })
	got := w.call(http.MethodGet, urls[0], "")
	require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
	require.Equal(t, server.CauseTablet, got.Header.Get(server.CauseHeader))
}
