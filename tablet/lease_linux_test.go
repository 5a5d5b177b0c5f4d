package tablet

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/tablet/internal/meter"
)

const leaseTerm = time.Hour

// A leasingAP passes on leases and look-ups until the origin is away.
type leasingAP struct {
	*fakeAP
	w    *world
	away atomic.Bool
	// slept is added to the clock of its tablets' leases, and each grant takes grantTime of that.
	slept     atomic.Int64
	grantTime time.Duration
	until     time.Time
	// tracks, if set, are the film's in each lease.
	tracks []chunk.TrackID
}

func (w *world) leasingAP() *leasingAP {
	a := &leasingAP{w: w}
	a.fakeAP = w.ap(&fakeAP{
		routes: map[string]http.Handler{originapi.PathGrant: wire.Endpoint(wire.CBOR, 1<<10, a.grant)},
		lookup: func(rw http.ResponseWriter, r *http.Request) {
			if a.away.Load() {
				wire.WriteError(rw, r, wire.ErrOverloaded)
				return
			}
			w.lookup(rw, r)
		},
	})
	return a
}

func (a *leasingAP) grant(_ *http.Request, ask originapi.LeaseAsk) (grant originapi.Grant, err error) {
	if a.away.Load() {
		return grant, wire.ErrOverloaded
	}
	a.w.mu.Lock()
	defer a.w.mu.Unlock()
	film, now := a.w.current["film"], time.Now()
	row := lease.Row{Entry: lease.Entry{Name: "film", Version: film.Version, Manifest: film.Manifest, Tracks: a.tracks}, Live: true, Until: a.until}
	source := lease.NewSource([]lease.Row{row}, 1, 1, now)
	grant.Changes, _ = wire.CBOR.Marshal(source.Whole())
	grant.Lease, err = originapi.FullLease{
		Lease: lease.Lease{Nonce: ask.Nonce, Term: leaseTerm, Mark: source.MarkAt(now)}, Settings: a.w.settings.Load(), List: a.w.withheld.Load().Version(),
	}.Sign(a.w.authority)
	a.slept.Add(int64(a.grantTime))
	return grant, err
}

// lessee gives a tablet that is in range, and has a lease.
func (a *leasingAP) lessee(options ...func(*Config)) *rider {
	r := a.w.rider(options...)
	r.catalog.SetLeaseClock(func() (time.Duration, error) {
		now, err := meter.SinceBoot()
		return now + time.Duration(a.slept.Load()), err
	})
	r.goTo(a.fakeAP).until(func() bool {
		held, isRenewing := r.catalog.HeldLease()
		return held.Term > 0 && !isRenewing
	})
	return r
}

func (r *rider) mustNotStart() {
	r.w.Helper()
	ctx, cancel := context.WithTimeout(r.w.Context(), 3*lease.Patience)
	defer cancel()
	_, err := r.Open(ctx, Start{Title: "film"})
	require.ErrorContains(r.w, err, "can't ask the origin")
}

func TestALeaseRunsFromItsRequestAndCountsSleep(t *testing.T) {
	w := newWorld(t)
	film, a := w.film(2, 4), w.leasingAP()
	a.grantTime = leaseTerm / 2
	r := a.lessee()
	a.away.Store(true)
	r.play(r.watch(0), film, 0, 1)
	a.slept.Add(int64(leaseTerm / 2))
	r.mustNotStart()
}

func TestALeaseEndsAtARestart(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.film(2, 4)
	a, spool := w.leasingAP(), func(c *Config) { c.Spool = dir }
	a.lessee(spool).halt()
	a.away.Store(true)
	r := w.rider(spool).goTo(a.fakeAP)
	r.mustNotStart()
	held, _ := r.catalog.HeldLease()
	require.Len(t, held.Catalogue.Entries(), 1, "its catalogue is kept")
}

func TestALeaseOpensNoTitleAfterItsLicence(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	a := w.leasingAP()
	a.until = time.Now().Add(10 * time.Minute)
	r := a.lessee()
	a.away.Store(true)
	r.watch(0)
	a.slept.Add(int64(10 * time.Minute))
	r.mustNotStart()
}

func TestALeaseOpensNoTitleOverTheAgeLimit(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	a := w.leasingAP()
	r := a.lessee(func(c *Config) { c.AgeLimit = new(12) })
	a.away.Store(true)
	_, err := r.Open(r.limit(), Start{Title: "film"})
	require.ErrorIs(t, err, ErrAgeLimit)
}

func TestALeaseNeverGoesBehindALaterLookUp(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	a := w.leasingAP()
	r := a.lessee()
	w.film(2, 4)
	_, err := r.catalog.AskOrigin(r.limit(), "film")
	require.NoError(t, err)
	a.away.Store(true)
	r.mustNotStart()
}

func TestARefusedTabletStartsNothingByLease(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	a := w.leasingAP()
	r := a.lessee()
	a.away.Store(true)
	r.links.NoteOriginsAnswer(wire.Errorf(http.StatusForbidden, "revoked"))
	r.mustNotStart()
}

func TestAViewThatBeginsByLeaseIsUnderTheAgeLimit(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(18)}, w.madeUpEpisode)
	w.limitAge()
	a := &leasingAP{w: w}
	a.fakeAP = w.ap(&fakeAP{
		routes: map[string]http.Handler{originapi.PathGrant: wire.Endpoint(wire.CBOR, 1<<10, a.grant)},
		lookup: func(rw http.ResponseWriter, r *http.Request) { wire.WriteError(rw, r, wire.ErrOverloaded) },
	})
	r := a.lessee()
	_, err := r.Open(r.limit(), Start{Title: "film"})
	require.ErrorIs(t, err, ErrAgeLimit)
}

func TestATabletIsReadyWithNoOriginOnlyWhileItHasALease(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	a := w.leasingAP()
	r := a.lessee()
	r.until(func() bool { return r.catalog.LastLookedUp() == originapi.ListName }) // That follows a first lease.
	a.away.Store(true)
	brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := r.Open(brief, Start{Title: "in no lease"})
	require.Error(t, err)
	require.NoError(t, r.ready(t.Context()))
	a.slept.Add(int64(leaseTerm))
	require.Error(t, r.ready(t.Context()))
}

func TestNoViewBeginsByALeaseAgainstAListThatTheTabletHasHeard(t *testing.T) {
	for name, entry := range closings() {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			first := firstOf(w.film(2, 4))
			a := w.leasingAP()
			a.tracks = []chunk.TrackID{first}
			r := a.lessee()
			a.away.Store(true)
			begun := r.watch(0)
			w.withheld.Load().Set(entry(first))
			r.goTo(nil).goTo(a.fakeAP).until(r.isLevel)
			ctx, cancel := context.WithTimeout(t.Context(), 3*lease.Patience)
			defer cancel()
			_, err := r.Open(ctx, Start{Title: "film"})
			require.Error(t, err)
			_, err = begun.Chunk(r.limit(), 0)
			require.Equal(t, name == "purged", err != nil, "only a purge ends the view that has begun: %v", err)
		})
	}
}

func TestALeaseEndsWhenItsTabletChangesCluster(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	a := w.leasingAP()
	r := a.lessee()
	a.away.Store(true)
	require.True(t, coversFilm(r.Tablet))
	w.foundAnew()
	r.withheld.List.Join(w.withheld.Load().Version().Cluster)
	r.mustNotStart()
}
