package catalog

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

const (
	// leasedFile, in the spool, has the last lease's catalogue. The lease itself is never saved, so it ends at a restart.
	leasedFile = "catalogue"
	// retriesATerm spreads a fleet's renewals after an outage, over a minute at a term of 15.
	retriesATerm = 15
	// grantWithin lets a whole catalogue come over a weak link.
	grantWithin = 30 * time.Second
)

// A leases keeps the tablet's lease, and lets views begin by it when the origin doesn't answer. It renews only through
// access points, without which a lease is of no use. Its lock comes after the engine's, and before that of the links.
type leases struct {
	*lookups
	tasks *task.Group
	spool *spool.Store
	list  *titleList
	// ask looks a title up at the origin.
	ask func(ctx context.Context, name string) (signedLookup, error)
	// clock counts sleep, and is never set. Where there is none, the tablet takes no lease.
	clock func() (time.Duration, error)

	mu   sync.Mutex
	held *originapi.HeldLease
	// asked is when the held lease was asked for, and due when the next will be.
	asked, due time.Duration
	// heard has the look-ups that may be newer than that lease.
	heard map[string]heardLookup
	// through is the last access point that welcomed the tablet, if it offered leases.
	through    *link.Site
	isRenewing bool
}

type heardLookup struct {
	at       time.Duration
	manifest title.Hash
}

type savedCatalogue struct {
	Mark    lease.Mark
	Entries []lease.Entry
}

func (l *leases) recall() {
	var saved savedCatalogue
	_ = l.spool.Load(leasedFile, &saved) // What is lost comes whole with the first lease.
	l.held, l.heard = originapi.NoLease(saved.Mark, saved.Entries), map[string]heardLookup{}
}

// welcomed takes an access point's word on whether leases are on.
func (l *leases) welcomed(r *link.Site, areOn bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.through = nil
	if areOn {
		l.through = r
		l.renewIfDue()
	}
}

func (l *leases) renewIfDue() {
	r, last := l.through, l.held
	asked, err := l.clock()
	isInRange := r != nil && l.links.InRange() == r
	if err != nil || asked < l.due || l.isRenewing || !isInRange {
		return
	}
	l.isRenewing = true
	l.tasks.Spawn(func() { l.renew(r, last, asked) })
}

// renew is called without the lock.
func (l *leases) renew(r *link.Site, last *originapi.HeldLease, asked time.Duration) {
	ctx, cancel := context.WithTimeout(r.Ctx, grantWithin)
	defer cancel()
	settings := l.central.InForce()
	next, err := last.Renew(ctx, l.bundle, r.Client)
	if err == nil && !l.heed(next.List, next.Settings, settings) {
		err = withheld.ErrOtherCluster
	}
	if err != nil {
		slog.Debug("no lease came", "error", err)
		l.renewIn(rand.N(cmp.Or(last.Term/retriesATerm, link.DownloadRetry)))
		return
	}
	l.take(next, asked)
	if next.Mark.Root != last.Mark.Root {
		_ = l.spool.Save(leasedFile, savedCatalogue{next.Mark, next.Catalogue.Entries()}) // It only spares a download.
	}
	l.renewIn(lease.RenewAfter(next.Term))
	if l.list.held.Load() == nil {
		_ = l.list.refresh() // Without it a passenger could choose nothing. The next lease tries again.
	}
}

func (l *leases) take(next *originapi.HeldLease, asked time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held, l.asked = next, asked
	maps.DeleteFunc(l.heard, func(_ string, h heardLookup) bool { return h.at < asked })
}

// renewIn ends a renewal, and sets the time of the next.
func (l *leases) renewIn(wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, _ := l.clock() // It has worked before.
	l.due, l.isRenewing = now+wait, false
	time.AfterFunc(wait, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.renewIfDue()
	})
}

// lookUp gives the origin's word on a title or, if that is slow to come, the lease's. A lease never says that a title is closed.
func (l *leases) lookUp(ctx context.Context, name string) (signedLookup, error) {
	_, isCovered := l.cover(name)
	if !isCovered {
		return l.askOrigin(ctx, name)
	}
	answers := make(chan signedLookup, 1)
	go func() { // It outlasts the start, so that a silent origin node is found out.
		asking, cancel := context.WithTimeout(l.tasks.Life, link.OpenTimeout)
		defer cancel()
		answer, err := l.askOrigin(asking, name)
		if err == nil {
			answers <- answer
		}
	}()
	select {
	case answer := <-answers:
		return answer, nil
	case <-ctx.Done():
		return signedLookup{}, ctx.Err()
	case <-time.After(lease.Patience):
	}
	answer, isCovered := l.cover(name)
	if !isCovered {
		return l.askOrigin(ctx, name)
	}
	return answer, nil
}

// askOrigin notes the answer, so that no later start goes back behind it.
func (l *leases) askOrigin(ctx context.Context, name string) (signedLookup, error) {
	l.mu.Lock()
	before := l.heard[name]
	l.mu.Unlock()
	answer, err := l.ask(ctx, name)
	l.mu.Lock()
	defer l.mu.Unlock()
	_, isLeased := l.held.Catalogue.Find(name)
	if err == nil && (isLeased || l.isRenewing) {
		l.hear(name, answer.Manifest, before)
	}
	return answer, err
}

// hear takes an answer, and what had been heard when it was asked for. Of two that overlap, either may be the newer.
func (l *leases) hear(name string, manifest title.Hash, before heardLookup) {
	other, wasHeard := l.heard[name]
	overlaps := wasHeard && other != before
	if overlaps && other.manifest != manifest {
		manifest = title.Hash{} // No lease has that.
	}
	now, _ := l.clock() // Without a clock nothing is covered.
	l.heard[name] = heardLookup{now, manifest}
}

// isRunning reports a lease by which views can begin where the tablet is.
func (l *leases) isRunning() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, err := l.clock()
	isCovered := func(e lease.Entry) bool { return l.held.Covers(e, now-l.asked) }
	return err == nil && l.links.InRange() != nil && slices.ContainsFunc(l.held.Catalogue.Entries(), isCovered)
}

// cover is the only way from a lease to a view. It gives a title's pass, if a view may begin by the lease now.
func (l *leases) cover(name string) (answer signedLookup, isCovered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	extract, isLeased := l.held.Catalogue.Find(name)
	now, err := l.clock()
	if !isLeased || err != nil || !l.held.Covers(extract.Entry, now-l.asked) {
		return answer, false
	}
	heard, wasHeard := l.heard[name]
	isOvertaken := wasHeard && heard.manifest != extract.Entry.Manifest
	if isOvertaken || l.held.List.Cluster.Differs(l.withheld.List.Cluster()) || l.links.Refusal() != nil {
		return answer, false
	}
	pass, err := l.held.Pass(extract)
	if err != nil {
		return answer, false
	}
	lookup, err := pass.Verify(l.bundle) // Its key may have been retired since.
	answer = signedLookup{Lookup: lookup, signed: pass, isLeased: true, dated: time.Now().Add(l.asked - now)}
	isBarred := len(lookup.Tracks) > 0 && l.withheld.Bars(lookup, answer.dated, lookup.Tracks[0]) != nil
	return answer, err == nil && !isBarred
}
