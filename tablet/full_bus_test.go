package tablet

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/outgoing"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// A pausingPort's clients take the start of an answer, and no more until a time.
type pausingPort struct {
	net.Listener
	until time.Time
}

func (p pausingPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return &pausingConn{Conn: conn, until: p.until}, err
}

type pausingConn struct {
	net.Conn
	until time.Time
	taken int
}

func (c *pausingConn) Write(b []byte) (int, error) {
	if c.taken += len(b); c.taken > 100_000 {
		time.Sleep(time.Until(c.until))
	}
	return c.Conn.Write(b)
}

func TestABusloadThatPausesInMidChunkGetsEveryByte(t *testing.T) {
	const size, open = outgoing.Memory / 64, 2
	for name, limits := range map[string]wire.Limits{"in the cabin": wire.PassengerLimits(), "behind a proxy": wire.PlayerLimits()} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				film, err := publish.Synthetic("film", 0, open, size, 4)
				require.NoError(t, err)
				w.publish(film)
				b := w.box()
				port, err := wire.Listen(w.Context(), "127.0.0.1:0")
				require.NoError(t, err)
				w.background(func(ctx context.Context) error {
					return limits.Serve(ctx, pausingPort{port, time.Now().Add(10 * time.Minute)}, nil, b.handler)
				})

				var players sync.WaitGroup
				defer players.Wait()
				for n := range seat.MostPlaying {
					p := b.phone("127.0.0.1")
					p.prefix = fmt.Sprintf("/seats/passenger-number-%08d", n)
					file := "http://" + port.Addr().String() + p.prefix + path.Dir(p.begin("film", "")) + "/chunks.ts"
					for index := range open {
						request, err := http.NewRequestWithContext(w.Context(), http.MethodGet, file, nil)
						require.NoError(t, err)
						request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", index*size, (index+1)*size-1))
						answer, err := w.player.Do(request) //nolint:bodyclose // Its reader does.
						require.NoError(t, err)
						require.Equal(t, http.StatusPartialContent, answer.StatusCode)
						players.Go(func() {
							defer answer.Body.Close()
							got, err := io.ReadAll(answer.Body)
							want, _ := film.Chunk(0, index)
							assert.True(t, bytes.Equal(want, got), "seat %d got %d bytes of chunk %d: %v", n, len(got), index, err)
						})
					}
				}
			})
		})
	}
}

// slowSyncs has each save take two, however many overlap.
func (r *rider) slowSyncs(each time.Duration) {
	write := *r.disk.Load()
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		time.Sleep(2 * each)
		return write(path, b, mode)
	})
}

// boardWith gives a phone to each of so many films, and the playlists of their views. All begin at once.
func (b *box) boardWith(films int) (phones []*phone, views []string) {
	views = make([]string, films)
	var boarding sync.WaitGroup
	for n := range films {
		p := b.phone(fmt.Sprint("10.0.0.", n+2))
		phones = append(phones, p)
		boarding.Go(func() { views[n] = p.begin(fmt.Sprint("film", n), "") })
	}
	boarding.Wait()
	return phones, views
}

func (w *world) films(count, chunks int) {
	for n := range count {
		film, err := publish.Synthetic(fmt.Sprint("film", n), 0, chunks, chunkBytes, 4)
		require.NoError(w, err)
		w.publish(film)
	}
}

func TestABusloadsSavesGoSideBySide(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const save = 1600 * time.Millisecond
		w := newWorld(t)
		w.films(seat.MostPlaying, 1)
		b := w.box()
		b.slowSyncs(save / 2)
		began := time.Now()
		_, views := b.boardWith(seat.MostPlaying)
		require.NotContains(t, views, "")
		require.Less(t, time.Since(began), 3*save, "each has its own manifest and view to save")
	})
}

func TestABusloadSendsASiteOnlyTheManifestsThatItNeeds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const films, lackedFrom = 12, 9
		w := newWorld(t)
		w.films(films, 1)
		for name, lookup := range w.current { // A long film's has many hashes.
			m, err := title.Decode(w.blobs[lookup.Manifest])
			require.NoError(t, err)
			m.Files = append(m.Files, title.File{Path: "notes.txt", Parts: []title.Part{{Inline: make([]byte, 600_000)}}})
			_, _ = rand.Read(m.Files[len(m.Files)-1].Parts[0].Inline)
			slices.SortFunc(m.Files, func(a, b title.File) int { return strings.Compare(a.Path, b.Path) })
			encoded, err := m.Encode()
			require.NoError(t, err)
			lookup.Manifest = title.Sum(encoded)
			w.blobs[lookup.Manifest], w.current[name] = encoded, lookup
		}
		var given sync.Map
		var count, open atomic.Int32
		site := &fakeAP{manifest: func(_ *http.Request, signed apapi.SignedManifest) (bool, error) {
			assert.EqualValues(t, 1, open.Add(1), "they go one at a time")
			defer open.Add(-1)
			time.Sleep(200 * time.Millisecond)
			m, err := title.Decode(signed.Manifest)
			given.Store(m.Name, true)
			count.Add(1)
			return true, err
		}}
		site.lacks = func(track *title.Track, _ int32) bool {
			n, _ := strconv.Atoi(strings.TrimPrefix(track.Title, "film"))
			_, canRelay := given.Load(track.Title)
			return n >= lackedFrom && !canRelay
		}
		b := w.box()
		w.tamper = func(rw http.ResponseWriter, _ *http.Request) bool {
			rw.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		b.goTo(w.ap(site))
		phones, views := b.boardWith(films)
		var players sync.WaitGroup
		for n, p := range phones {
			players.Go(func() { assert.Equal(t, http.StatusPartialContent, p.takeChunk(views[n], 0), n) })
		}
		players.Wait()
		require.LessOrEqual(t, int(count.Load()), 1+films-lackedFrom)
	})
}

func TestAPassengersReportCountsAfterItsViewHasEnded(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(20, 4)
		b := w.box()
		p, other := b.phone("10.0.0.2"), b.phone("10.0.0.3")
		view, unreported := path.Dir(p.begin("film", "?reports=1")), path.Dir(p.begin("film", ""))
		other.begin("film", "")
		time.Sleep(10 * time.Second)
		p.must(http.MethodPut, view, `{"shown": 4}`)
		for range seat.PassengersViews {
			p.begin("film", "")
			time.Sleep(time.Second)
		}
		require.Equal(t, http.StatusGone, p.opens(view+"/index.m3u8"))
		for range 2 {
			p.must(http.MethodPut, view, `{"shown": 9, "title": "another"}`)
		}
		require.Equal(t, http.StatusGone, other.ask(http.MethodPut, view, `{"shown": 12, "title": "film"}`).Code)
		require.Equal(t, http.StatusGone, p.ask(http.MethodPut, unreported, `{"shown": 12, "title": "film"}`).Code)
		require.InDelta(t, 9, b.played(), 1e-6)
		_, saved := b.files()
		require.NotContains(t, saved, path.Base(view))
		require.NotContains(t, saved, "another")
	})
}
