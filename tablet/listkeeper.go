package tablet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// While a player takes chunks, the list is asked for at an access point if nobody has named its version for so long, and
	// over cellular if nobody who hears the origin has. A moving tablet hears it at each contact anyway.
	askSiteAfter, askOriginAfter = 10 * time.Second, time.Minute
	// askAgainAfter is the same for a view whose chunk does not come, and appealEvery for a tablet that is refused.
	askAgainAfter, appealEvery = 2 * time.Second, 5 * time.Second
	// askWithin is how long a player is kept waiting for the list.
	askWithin = 2 * time.Second
	// startFirst leaves cellular to a view's first chunk, and lets the access point in range hear the news.
	startFirst = 2 * time.Second
)

// A listKeeper keeps the list of what is withheld up with the access points and the origin, and hands on what they lack.
// It goes by the versions that welcomes, look-ups and leases name.
type listKeeper struct {
	*withholding
	bundle *trust.Bundle
	// origin is nil without cellular, and site is the last access point, or nil.
	origin *listSource
	site   atomic.Pointer[listSource]

	life  context.Context //nolint:containedctx // the tablet's, which ends every download
	tasks sync.WaitGroup

	mu sync.Mutex
	// named is when the list was last found to be level with a server's.
	named time.Time
	// vouched is when the origin last named a version, or an access point that said that it hears the origin.
	vouched time.Time
	// stranger is the last other cluster whose list was fetched in vain.
	stranger withheld.Cluster
}

// A listSource is a server of the list, for as long as its context lasts.
type listSource struct {
	withhold.Server
	ctx context.Context //nolint:containedctx // a contact's life
	// turn is held for a download.
	turn chan struct{}
	// theirs is the version that it last named, and asked when it was last asked unbidden. The keeper's lock guards them.
	theirs *withheld.Version
	asked  time.Time
}

func newListSource(ctx context.Context, server withhold.Server) *listSource {
	return &listSource{Server: server, ctx: ctx, turn: make(chan struct{}, 1)}
}

func (s *listSource) isThere() bool { return s != nil && s.ctx.Err() == nil }

// run saves the list, and calls changed after each change, until the keeper's life has ended.
func (k *listKeeper) run(changed func()) {
	saving, stopSaving := context.WithCancel(context.WithoutCancel(k.life))
	var saved sync.WaitGroup
	saved.Go(func() { k.list.Run(saving) })
	for k.life.Err() == nil {
		next := k.list.Changed()
		changed()
		select {
		case <-next:
		case <-k.life.Done():
		}
	}
	k.spawn(nil) // No task begins after this has had the lock.
	k.tasks.Wait()
	stopSaving()
	saved.Wait()
}

func (k *listKeeper) spawn(task func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.life.Err() == nil {
		k.tasks.Go(task)
	}
}

// isNews notes the version that a server has named, and reports whether it had named another.
func (k *listKeeper) isNews(s *listSource, theirs withheld.Version, isCutOff bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if theirs.Cluster == k.list.Cluster() && !theirs.Less(k.list.Version()) {
		k.named = time.Now()
	}
	if !isCutOff && theirs.Era != 0 && theirs.Cluster == cmp.Or(k.list.Cluster(), theirs.Cluster) {
		k.vouched = time.Now()
	}
	isNews := s.theirs == nil || *s.theirs != theirs
	s.theirs = &theirs
	return isNews && (theirs.Cluster != k.stranger || theirs.Cluster == k.list.Cluster())
}

// fetch takes what a server has beyond the list, if that is still wanted when its turn has come. A long list may take any time.
func (k *listKeeper) fetch(s *listSource, isWanted func() bool) error {
	if !s.isThere() || !isWanted() {
		return nil
	}
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	if !isWanted() {
		return nil
	}
	err := k.take(s.ctx, s)
	if err != nil { // A bad signature is usual from one that is behind with the keys.
		slog.Debug("the list of what is withheld did not come", "error", err)
	}
	return err
}

func always() bool { return true }

// take keeps the tablet to the first cluster whose parts it gets after an enrolment.
func (k *listKeeper) take(ctx context.Context, from withhold.Server) error {
	signed, err := from.Withheld(ctx, k.list.Wants())
	if err != nil {
		return err
	}
	err = k.list.Take(signed)
	if err == nil && len(signed) > 0 {
		k.list.Meet(k.list.Cluster())
	}
	if !errors.Is(err, withheld.ErrOtherCluster) {
		return err
	}
	parts, err := withhold.Verify(k.bundle, signed[:1])
	if err != nil {
		return err
	}
	if k.list.Meet(parts[0].To.Cluster) {
		return k.list.Take(signed)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stranger = parts[0].To.Cluster
	return nil
}

// welcomed takes the version in an access point's welcome.
func (k *listKeeper) welcomed(site *listSource, theirs withheld.Version, isCutOff bool) {
	isWanted := func() bool { return k.list.Behind(theirs) || theirs.Cluster != k.list.Cluster() }
	if theirs.Cluster == 0 || !k.isNews(site, theirs, isCutOff) {
		return
	}
	k.spawn(func() {
		for k.fetch(site, isWanted) != nil && pause.For(site.ctx, downloadRetry) {
		}
		for wait := downloadRetry; k.handBack(site, theirs) != nil && k.stillHas(site, theirs) && pause.For(site.ctx, wait); {
			wait = min(2*wait, askOriginAfter)
		}
	})
}

// stillHas reports whether a version is the last that a server has named.
func (k *listKeeper) stillHas(s *listSource, theirs withheld.Version) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return *s.theirs == theirs
}

// handBack gives a server what it lacks, and what a restore has undone.
func (k *listKeeper) handBack(s *listSource, theirs withheld.Version) error {
	if !s.isThere() || !k.list.Owes(theirs) {
		return nil
	}
	err := k.list.HandBack(s.ctx, s, theirs)
	if err != nil {
		slog.Debug("the list of what is withheld was not handed on", "error", err)
	}
	return err
}

// answeredWith takes the version in a look-up or a lease. The changes are fetched beside the start, which waits for none.
func (k *listKeeper) answeredWith(given withheld.Version) {
	if !k.noteAnswer(given) {
		return
	}
	isBehind := func() bool { return k.list.Behind(given) }
	isNews := k.origin != nil && k.isNews(k.origin, given, false)
	if !isBehind() && (!isNews || !k.list.Owes(given)) {
		return
	}
	k.spawn(func() {
		_ = k.fetch(k.site.Load(), isBehind) // Cellular is next.
		if pause.For(k.life, startFirst) {
			k.reach(k.life, given)
			_ = k.handBack(k.origin, given) // The next access point is given it again.
		}
	})
}

// startsBy takes the answer to a passenger's choice of a title. The tablet goes over to whichever cluster has that open,
// since one with a shared credential is never enrolled again. An answer that the title is gone waits for the list, so
// that the views which the purge ends have ended.
func (k *listKeeper) startsBy(ctx context.Context, answer originapi.Lookup) {
	switch {
	case answer.State == originapi.Unknown:
		k.awaitVersion(ctx, answer.List)
	case answer.State == originapi.Live && answer.List.Cluster != k.list.Cluster():
		k.list.Join(answer.List.Cluster)
		k.answeredWith(answer.List)
	}
}

// reach fetches the list up to a version: from the access point in range if that has it, and else over cellular.
func (k *listKeeper) reach(ctx context.Context, version withheld.Version) {
	for _, s := range []*listSource{k.site.Load(), k.origin} {
		k.awaitFetch(ctx, s, func() bool { return k.list.Behind(version) })
	}
}

// awaitVersion is reach for a caller that someone waits for.
func (k *listKeeper) awaitVersion(ctx context.Context, version withheld.Version) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	k.reach(ctx, version)
}

// isDue reports a server that has not been asked unbidden for some time, and notes that it is now.
func (k *listKeeper) isDue(s *listSource, after time.Duration) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	isDue := s.isThere() && time.Since(s.asked) >= after
	if isDue {
		s.asked = time.Now()
	}
	return isDue
}

// keepCurrent is called while a player waits for a chunk, so that a purge ends a film which needs no link. It never blocks.
func (k *listKeeper) keepCurrent(isMissed bool) {
	site, atSite := k.site.Load(), askSiteAfter
	if isMissed { // An access point does not say why it gives none.
		atSite = askAgainAfter
	}
	k.mu.Lock()
	unheard, unvouched := time.Since(k.named), time.Since(k.vouched)
	siteHasList := site.isThere() && site.theirs != nil && site.theirs.Era != 0 && site.theirs.Cluster != k.stranger
	k.mu.Unlock()
	switch {
	case siteHasList && (isMissed || unheard >= atSite) && k.isDue(site, atSite):
		k.spawn(func() { k.askSite(site) })
	case k.list.Cluster() != 0 && unvouched >= askOriginAfter && k.isDue(k.origin, askOriginAfter):
		k.spawn(func() { _ = k.fetch(k.origin, always) }) // It is asked again.
	}
}

func (k *listKeeper) askSite(site *listSource) {
	if k.fetch(site, always) == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.named = time.Now()
	}
}

// appeal asks for a newer list while the one in hand bars every view, or is lost. The caller holds no lock.
func (k *listKeeper) appeal() {
	isBarred := func() bool { return k.isBanned() || k.list.IsLost() }
	if !isBarred() {
		return
	}
	ctx, cancel := context.WithTimeout(k.life, askWithin)
	defer cancel()
	for _, s := range []*listSource{k.site.Load(), k.origin} {
		if k.isDue(s, appealEvery) {
			k.awaitFetch(ctx, s, isBarred)
		}
	}
}

// awaitFetch leaves a download running when ctx ends, since a whole list may take longer than anybody waits.
func (k *listKeeper) awaitFetch(ctx context.Context, s *listSource, isWanted func() bool) {
	if !s.isThere() || !isWanted() {
		return
	}
	ended, end := context.WithCancel(k.life)
	k.spawn(func() {
		defer end()
		_ = k.fetch(s, isWanted) // The caller goes by the list as it is.
	})
	select {
	case <-ended.Done():
	case <-ctx.Done():
	}
}

// refusedBy takes a server's refusal of any call. One of the credential that has no proof may have a part too large to go
// with it. The caller holds no lock.
func (k *listKeeper) refusedBy(s *listSource, refusal error) {
	if wire.Status(refusal) != http.StatusForbidden {
		return
	}
	hadProof := k.hearRefusal(refusal)
	if hadProof && k.list.Revokes(k.self) || !k.isDue(s, appealEvery) {
		return
	}
	ctx, cancel := context.WithTimeout(k.life, askWithin)
	defer cancel()
	if !hadProof {
		k.awaitFetch(ctx, s, always)
	} else if enrolment := k.list.EntryOf(k.self); enrolment != nil { // The server has not heard of it, and sends no welcome.
		_ = s.Return(ctx, originapi.Return{Parts: enrolment}) // Its next refusal brings another try.
	}
}

// chunkRefused follows the origin's refusal of a chunk, which names no cause. It outlasts a get that is given up meanwhile,
// since a player may be told of that refusal all the same.
func (k *listKeeper) chunkRefused(p permit, refusal error) {
	if status := wire.Status(refusal); status == http.StatusNotFound || status == http.StatusGone {
		ctx, cancel := context.WithTimeout(k.life, askWithin)
		defer cancel()
		k.awaitFetch(ctx, k.origin, func() bool { return k.ends(p) == nil })
	}
}

// hearOut lets an access point that looks revoked show a list by which it has been enrolled anew. If it has none, it is
// left alone for a while. Only a tablet that has itself been enrolled again shows it a credential, for the list alone:
// the revocation may be that of a cluster which it has left.
func (k *listKeeper) hearOut(ctx context.Context, site *apapi.Client, dialling apapi.Config) {
	_ = k.fetch(newListSource(ctx, site), always) // It stays shunned.
	site.Close()
	isRevoked := func() bool { return k.list.Revokes(site.Identity()) }
	if isRevoked() && k.isEnrolledAgain() {
		dialling.Revoked = nil
		if known, err := apapi.Dial(ctx, dialling); err == nil {
			_ = k.fetch(newListSource(ctx, known), always)
			known.Close()
			k.list.Meet(k.list.Cluster()) // It is shown only once.
		}
	}
	if isRevoked() {
		pause.For(ctx, downloadRetry)
	}
}

// refusalsHeard is a source of keys. After a rotation a revoked tablet is a stranger, and only the refusal to renew it has the proof.
type refusalsHeard struct {
	trust.Source
	by *withholding
}

// Renew implements trust.Source.
func (s refusalsHeard) Renew(ctx context.Context, certificate []byte, take func([]byte) error) error {
	err := s.Source.Renew(ctx, certificate, take)
	s.by.hearRefusal(err)
	return err
}
