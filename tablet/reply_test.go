package tablet

import (
	"context"
	"crypto/aes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/server"
)

var (
	asFFmpeg  = []string{"Icy-MetaData", "1"}
	asBrowser = []string{"User-Agent", "Mozilla/5.0"}
)

// serve waits for a chunk at an HLS player's pace.
func (f servedFeed) serve(ctx context.Context, index int32, playerChooses bool) ([]byte, fetch.Part, error) {
	return f.play(ctx, index, f.PaceFor(playerChooses))
}

// firstChunks opens "film" both ways, and gives the URLs of its first chunk as mixed and as published.
func (r *rider) firstChunks() []string {
	published := r.w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "")
	return []string{r.chunkURLs()[0], published.beside("0-0.ts")}
}

func TestEveryWaitEndsWithItsCause(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.ladder(2, 4)
		r := w.rider().goToSite()
		r.server.ChunkTimeout, r.server.FfmpegTimeout = 50*time.Millisecond, 200*time.Millisecond
		urls := r.firstChunks()
		r.goTo(nil)
		for _, address := range urls {
			got := w.call(http.MethodGet, address, "")
			require.Equal(t, http.StatusServiceUnavailable, got.StatusCode, address)
			require.Contains(t, got.body, "no access point is in range")
			require.ErrorIs(t, w.call(http.MethodGet, address, "", asFFmpeg...).err, io.ErrUnexpectedEOF)
		}
	})
}

func TestATabletThatTheOriginRefusesSaysSoAtOnce(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 4)
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		wire.WriteError(rw, r, wire.Errorf(http.StatusForbidden, "it was revoked"))
		return true
	}
	for _, address := range w.rider(withCellular(w)).firstChunks() {
		got := w.call(http.MethodGet, address, "")
		require.Equal(t, http.StatusServiceUnavailable, got.StatusCode, address)
		require.Contains(t, got.body, "it was revoked")
		require.NotContains(t, got.body, context.DeadlineExceeded.Error())
	}
}

func TestTheWaitForAChunkCountsTowardsItsTimeOnTheLink(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(2, 4)
		r := w.rider(withCellular(w))
		view, err := r.open(r.limit(), "film", 0)
		require.NoError(t, err)
		f := view.lockedFeed(2)
		for index := range int32(2) {
			_, _, err = f.serve(r.limit(), index, true)
			require.NoError(t, err)
		}
		r.locked(func() { view.byteTime = 3.0 / chunkBytes })
		asked := time.Now().Add(-time.Minute)
		require.WithinDuration(t, asked.Add(3*time.Second), f.OverCellular(fetch.Part{}, asked, false), time.Millisecond)
		require.WithinDuration(t, asked.Add(6*time.Second), f.OverCellular(fetch.Part{Index: 1}, asked, false), time.Millisecond, "two at once share the link")
	})
}

// With little room the tablet never has more than the next few chunks, as on a poor road.
func TestAPacedPlayerBringsNoDeadlineForward(t *testing.T) {
	for name, rungs := range map[string]func(*world){
		"one rendition": func(w *world) { w.film(40, 4) },
		"a ladder":      func(w *world) { w.ladder(40, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newTown(t)
				rungs(w)
				r := w.rider(withRoom(6)).goToSite()
				view, err := r.open(r.limit(), "film", 0)
				require.NoError(t, err)
				f := view.lockedFeed(view.edition.MainLadder()...)
				serve := func(ctx context.Context, index int32) error {
					_, _, err := f.serve(ctx, index, false)
					return err
				}
				require.NoError(t, serve(r.limit(), 0))
				var start float64
				r.locked(func() { start = f.loader.due - 4 })
				require.NoError(t, serve(r.limit(), 1))

				// It asks for two at once, as Shaka and ffmpeg do, and gets neither yet.
				soon, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				first := make(chan error)
				go func() { first <- serve(soon, 2) }()
				r.until(func() bool { return f.waiting[2] > 0 || soon.Err() != nil })
				require.ErrorIs(t, serve(soon, 3), context.DeadlineExceeded)
				require.ErrorIs(t, <-first, context.DeadlineExceeded)

				r.locked(func() {
					s, next := f.loader, &request{Pace: f.PaceFor(false), index: 2}
					s.hurry(next)
					require.InDelta(t, start+8, s.due, 0.001)
					const exoPlayerWaits = 8
					require.Less(t, s.due, s.moved+exoPlayerWaits)
					require.Less(t, s.due+4, s.handAt(next)+exoPlayerWaits, "nor for the one after")
				})
			})
		})
	}
}

func TestAChunkThatIsHeldBackGoesOutWhenTheTabletStops(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.ladder(40, 4)
		r := w.rider(withRoom(6), withSpool(t.TempDir())).goToSite()
		urls := r.chunkURLs()
		w.call(http.MethodGet, urls[0], "")
		w.call(http.MethodGet, urls[1], "")
		answered := make(chan answer)
		go func() { answered <- w.call(http.MethodGet, urls[2], "") }()
		wanted := film.Manifest.Tracks[2].Chunks[2]
		r.until(func() bool { return r.loaders[0].feed.waiting[2] > 0 && r.held.chunks[wanted.Hash] != nil })
		r.halt()
		require.NoError(t, wanted.Verify([]byte((<-answered).body)))
	})
}

func TestFillerChangesNoFrame(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i testsrc=size=96x54:rate=10:duration=3 -f lavfi -i sine=duration=3 " +
		"-c:v libx264 -preset ultrafast -g 10 -c:a aac -hls_time 1 -hls_playlist_type vod "
	const secret = "0123456789abcdef"
	for name, arguments := range map[string]string{
		"ts": "", "fmp4": "-hls_segment_type fmp4 ", "encrypted": "-hls_enc 1 -hls_enc_key " + secret + " ",
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			ffmpeg(t, dir, source+arguments+"index.m3u8")
			p, err := publish.ReadHLS(t.Context(), name, dir, nil)
			require.NoError(t, err)
			const decode = "-allowed_extensions ALL -i index.m3u8 -f framemd5 -"
			want := ffmpeg(t, dir, decode)

			b := server.Filler(p.Manifest, p.Manifest.Playlist("index.m3u8"), 1)
			require.Len(t, b, server.FillerBytes)
			chunk, err := p.Chunk(0, 1)
			require.NoError(t, err)
			segment := p.Manifest.Playlist("index.m3u8").Segments[1]
			filled := slices.Concat(b, b, chunk)
			require.NoError(t, os.WriteFile(filepath.Join(dir, segment.Path), filled, 0o600))
			require.Equal(t, want, ffmpeg(t, dir, decode))

			if segment.Key.Method != "" {
				key, err := aes.NewCipher([]byte(secret))
				require.NoError(t, err)
				plain, _ := hls.Decrypt(chunk, key, segment.Key.IVFor(segment.Sequence))
				whole, _ := hls.Decrypt(filled, key, segment.Key.IVFor(segment.Sequence))
				require.True(t, len(plain) > 0 && strings.HasSuffix(string(whole), string(plain)))
			}
		})
	}
}

func TestOnlyABrowsersLastTryIsKeptAliveWithFiller(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.ladder(2, 4)
		a := w.ap(&fakeAP{})
		r := w.rider().goTo(a)
		urls := []string{r.chunkURLs()[0], r.chunkURLs()[0]}
		r.goTo(nil)
		gone, hangUp := context.WithCancel(t.Context())
		hangUp()
		view := r.viewAt(strings.Split(urls[0], "/")[4])
		f := view.lockedFeed(view.edition.MainLadder()...)
		r.locked(func() { f.leave(gone, &request{Pace: f.PaceFor(false), asked: r.now() - 10}) })
		r.locked(func() { clear(f.waiting) })

		bodies := make(chan string)
		for _, address := range urls {
			go func() { bodies <- w.call(http.MethodGet, address, "", asBrowser...).body }()
		}
		time.Sleep(server.FillAfter + time.Second)
		r.goTo(a)
		var before []int
		for range urls {
			body := <-bodies
			for _, track := range film.Manifest.Tracks {
				chunk := string(w.bytesOf(track.Chunks[0].Hash))
				if strings.HasSuffix(body, chunk) {
					before = append(before, len(body)-len(chunk))
				}
			}
		}
		slices.Sort(before)
		require.Len(t, before, 2)
		require.Zero(t, before[0])
		require.Positive(t, before[1])
		require.Zero(t, before[1]%server.FillerBytes)
	})
}

func TestAPassengerWhoSeeksIsGivenRoomToSkip(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.film(60, 4)
		r := w.rider(withRoom(8)).goToSite()
		view, err := r.open(r.limit(), "film", 0)
		require.NoError(t, err)
		f := view.lockedFeed(0)
		for _, index := range []int32{0, 1, 30, 31, 32, 33} {
			_, _, err = f.serve(r.limit(), index, false)
			require.NoError(t, err)
		}
		r.locked(func() {
			const unskipped = 3*4 + 2 // from the middle of chunk 30 to chunk 34
			require.Less(t, f.loader.due, r.now()+unskipped-6)
			require.Less(t, f.skipRoom, usualSkip-6)
		})
	})
}

func TestAVariantThatWasOnlyProbedStopsReadingAhead(t *testing.T) {
	w := newWorld(t)
	w.ladder(8, 4)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	played, probed := view.lockedFeed(2), view.lockedFeed(0)
	r.locked(func() {
		played.seek(0, r.now())
		probed.seek(0, r.now())
		r.attendTo(probed.feed)
		r.attendTo(played.feed)
		require.NotNil(t, probed.loader, "it may be playing both")
		r.attendTo(played.feed)
		require.Nil(t, probed.loader)
	})
}

// writes notes the size of each write to a player.
type writes struct {
	*httptest.ResponseRecorder
	sizes []int
}

func (w *writes) Write(b []byte) (int, error) {
	w.sizes = append(w.sizes, len(b))
	return len(b), nil
}

func TestABrowserThatHasWaitedGetsMostOfAChunkAtOnce(t *testing.T) {
	r, ladder := aloneOn(t, 12)
	view := ladder.view
	f := view.lockedFeed(2)
	_, part, err := f.serve(r.limit(), 0, true)
	require.NoError(t, err)
	r.locked(func() {
		view.byteTime = 6.0 / chunkBytes
		view.usualWait.add(0.1)
	})
	player := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	player.Header.Set(asBrowser[0], asBrowser[1])
	got := &writes{ResponseRecorder: httptest.NewRecorder()}
	takes, sendAll := server.PaceAnswer(got, player, f, part, 100*server.SendPiece, time.Now().Add(-9*time.Second))
	require.Less(t, takes, seconds(leastTail), "hls.js doesn't take so long a wait for latency")
	sendAll()
	require.Greater(t, got.sizes[0], 90*server.SendPiece)
	require.Greater(t, len(got.sizes), 1)
}

func TestNothingIsReadAheadInAVariantThatThePlayerMayLeaveAtOnce(t *testing.T) {
	r, f := aloneOn(t, 0.32)
	f = f.view.lockedFeed(0)
	f.ExpectProbes()
	_, _, err := f.serve(r.limit(), 0, true)
	require.NoError(t, err)
	r.locked(func() {
		f.linkFree = time.Now().Add(longEnough)
		f.loader.moved -= probeWithin
		require.True(t, f.loader.awaitsProbe() || r.noted(history.FellBack) > 1, "while its first chunk is being sent")
	})
}

func TestFFmpegIsShownOnlyTheLargestVariant(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	for i, f := range film.Manifest.Findings {
		film.Manifest.Findings[i] = title.Finding{Track: f.Track, Lead: f.Track, Languages: "one"}
	}
	w.publish(film)
	entry := w.rider(withCellular(w)).address() + TitlePath("film")
	variants := w.call(http.MethodGet, entry, "").follow(t)
	require.Len(t, variants, 3)
	shown := w.call(http.MethodGet, entry, "", asFFmpeg...).follow(t)
	require.Len(t, shown, 1)
	require.Contains(t, shown[0], "/0.m3u8")
}

func TestFFmpegIsShownEveryVariantWhoseLanguageIsUnknown(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	film.Manifest.Findings = nil
	w.publish(film)
	shown := w.call(http.MethodGet, w.rider(withCellular(w)).address()+TitlePath("film"), "", asFFmpeg...).follow(t)
	require.Len(t, shown, 3)
}
