package ap

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
)

// filledAhead gives a site that holds a film which is not open.
func filledAhead(o *testOrigin) (*site, film) {
	s, f := o.site(0), o.publish("a", 1, 2, 1000)
	o.closed.Store(f.id, true)
	o.place(0, 1, o.part(duty.Origin, f))
	return s, f
}

func (v *visitor) mustBeRefused(f film) {
	v.t.Helper()
	_, err := v.ask(request(f.chunk(0), true))
	require.True(v.t, refused(err), "got %v", err)
}

func TestAFilmThatWasFilledAheadIsGivenOnlyOnceItOpens(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		unplaced := o.publish("b", 1, 2, 1000)
		o.closed.Store(unplaced.id, true)
		v, filled := s.visit(1, nil), o.chunkGets.Load()
		eventually(t, func() bool {
			_, offer := v.lookWith(f, nil)
			return offer.Placed.Len() == 0
		})
		for _, closed := range []film{f, unplaced} {
			v.mustBeRefused(closed)
			staging := bidding.Staging{Track: closed.id, Arrive: 60, Wants: []bidding.Want{{Index: 1, Worth: 1}}}
			staged, err := v.Stage(t.Context(), apapi.Stage{Tablet: 1, Staging: staging})
			require.NoError(t, err)
			require.Empty(t, staged.Accepted)
		}

		o.closed.Delete(f.id)
		require.True(t, v.mustGet(f, 0))
		require.Equal(t, filled, o.chunkGets.Load())
	})
}

func TestOnlyAPassForTheFilmClearsAConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		now := time.Now()
		forger, err := trust.NewAuthority()
		require.NoError(t, err)
		encoded, err := f.manifest.Encode()
		require.NoError(t, err)
		good := originapi.Lookup{State: originapi.Live, At: now.Unix(), Manifest: title.Sum(encoded), Tracks: []chunk.TrackID{f.id}}
		early, stale := good, good
		early.State, stale.At = originapi.NotYetLicensed, now.Add(-originapi.PassLife).Unix()
		sign := func(l originapi.Lookup, by *trust.Authority) []byte {
			signed, err := l.Sign(by)
			require.NoError(t, err)
			return signed
		}
		for _, pass := range [][]byte{sign(good, forger), sign(early, o.authority), sign(stale, o.authority), o.pass(now, f.id+1), []byte("x")} {
			v := s.visit(1, nil)
			v.lookWith(f, pass)
			_ = v.Manifest(t.Context(), apapi.SignedManifest{Lookup: pass, Manifest: encoded})
			v.mustBeRefused(f)
		}

		v := s.visit(1, nil)
		v.lookWith(f, sign(good, o.authority))
		v.mustGet(f, 0)
		s.visit(1, nil).mustBeRefused(f)
	})
}

func TestASiteThatIsCutOffServesOnlyViewsThatHaveBegun(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 2, 1000, 1)
		here := s.open(1)
		here.visit(1, nil).mustGet(s.film, 0)
		s.refusal.Store(http.StatusServiceUnavailable)
		here.visit(2, nil).mustBeRefused(s.film)
		here.stop()
		here.start()
		here.visit(2, nil).mustBeRefused(s.film)

		earlier := here.visit(3, nil) // Its pass comes only with the manifest.
		welcome, offer := earlier.lookWith(s.film, nil)
		require.True(t, welcome.WantsManifest)
		require.Equal(t, 2, offer.Placed.Len())
		require.NoError(t, earlier.Manifest(t.Context(), s.signed(s.authority)))
		earlier.mustGet(s.film, 0)
		here.visit(2, nil).mustBeRefused(s.film)
	})
}

func TestASiteWhoseClockIsBehindHonoursALaterPassOnlyUntilItHearsTheOriginsTime(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		pass := o.pass(time.Now().AddDate(57, 0, 0), f.id)
		o.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, func() bool { return !s.upstream.connected() })
		v := s.visitWith(f, pass)
		v.mustGet(f, 0)

		o.refusal.Store(0)
		s.tell(t, o, time.Now(), time.Time{})
		v.mustBeRefused(f)
	})
}

func TestACachedManifestIsNotGivenOnceItsTitleHasClosed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		encoded, err := o.publish("a", 1, 2, 1000).manifest.Encode()
		require.NoError(t, err)
		digest := o.store(originapi.PathBlobs, encoded)
		for range 2 {
			_, err = s.visit(1, nil).Blob(t.Context(), digest)
			require.NoError(t, err)
		}
		o.with(func() { delete(o.objects, originapi.PathBlobs+digest.String()) })
		_, err = s.visit(1, nil).Blob(t.Context(), digest)
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}

func TestWhileTheOriginIsSilentAPassWaitsForNothingAndNoPassUnderASecond(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		holder, stranger := s.visit(1, nil), s.visit(2, nil)
		o.silent.Store(true)
		began := time.Now()
		holder.lookWith(f, o.pass(began, f.id))
		holder.mustGet(f, 0)
		require.Less(t, time.Since(began), 100*time.Millisecond)
		stranger.mustBeRefused(f)
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestAConnectionKeepsABusloadsPassesAndGivesUpTheLeastUsed(t *testing.T) {
	for name, c := range map[string]struct{ tracks, kept int }{
		"films of 30 tracks": {30, mostVersions},
		"the largest kind":   {title.MaxTracks, bidding.MostSeats},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, o *testOrigin) {
				s, idle, playing := o.site(0), o.publish("a", 1, 2, 1000), o.publish("b", 1, 2, 1000)
				o.place(0, 1, o.part(duty.Origin, idle, playing))
				o.refusal.Store(http.StatusServiceUnavailable)
				v, next := s.visit(1, nil), chunk.TrackID(1<<40)
				show := func(f film) {
					tracks := []chunk.TrackID{f.id}
					for ; len(tracks) < c.tracks; next++ {
						tracks = append(tracks, next)
					}
					v.lookWith(f, o.pass(time.Now(), tracks...))
					time.Sleep(10 * time.Millisecond)
				}
				showAnother := func() {
					next++
					show(film{id: next - 1})
				}
				show(playing)
				show(idle)
				for range c.kept - 2 {
					showAnother()
				}
				v.mustGet(playing, 0)
				showAnother()
				v.mustGet(playing, 1)
				v.mustBeRefused(idle)
			})
		})
	}
}
