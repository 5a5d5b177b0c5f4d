package withholding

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
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

// When the list is asked for.
const (
	// While a player takes chunks, the list is asked for at an access point if nobody has named its version for so long, and
	// over cellular if nobody who hears the origin has. A moving tablet hears it at each contact anyway.
	AskSiteAfter   = 10 * time.Second
	AskOriginAfter = time.Minute
	// askAgainAfter is the same for a view whose chunk does not come, and AppealEvery for a tablet that is refused.
	askAgainAfter = 2 * time.Second
	AppealEvery   = 5 * time.Second
	// AskWithin is how long a player is kept waiting for the list.
	AskWithin = 2 * time.Second
	// startFirst leaves cellular to a view's first chunk, and lets the access point in range hear the news.
	startFirst = 2 * time.Second
)

// A Syncer keeps the list of what is withheld up with the access points and the origin, and hands on what they lack.
// It goes by the versions that welcomes, look-ups and leases name.
type Syncer struct {
	*rules
	// origin is nil without cellular, and site is the last access point, or nil.
	origin *Source
	site   atomic.Pointer[Source]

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

// A Source is a server of the list, for as long as its context lasts.
type Source struct {
	withhold.Server
	ctx context.Context //nolint:containedctx // a contact's life
	// turn is held for a download.
	turn chan struct{}
	// theirs is the version that it last named, and asked when it was last asked unbidden. The syncer's lock guards them.
	theirs *withheld.Version
	asked  time.Time
}

// Open opens the list in a spool. life ends all downloads.
func Open(life context.Context, store *spool.Store, bundle *trust.Bundle, group string) *Syncer {
	return &Syncer{rules: newRules(store, bundle, group), life: life}
}

// UseOrigin gives the way over cellular. It must come before any other use.
func (k *Syncer) UseOrigin(origin withhold.Server) { k.origin = newSource(k.life, origin) }

// UseSite gives the access point in range, for as long as ctx lasts.
func (k *Syncer) UseSite(ctx context.Context, server withhold.Server) *Source {
	s := newSource(ctx, server)
	k.site.Store(s)
	return s
}

// Start keeps the list saved. It calls changed after each change, and ends the views that views gives once they are purged.
func (k *Syncer) Start(tasks *task.Group, changed func(), views func() []withheld.Grant) {
	tasks.Spawn(func() { k.run(changed) })
	tasks.Spawn(func() { k.purged.follow(k.life, views) })
}

func newSource(ctx context.Context, server withhold.Server) *Source {
	return &Source{Server: server, ctx: ctx, turn: make(chan struct{}, 1)}
}

func (s *Source) isThere() bool { return s != nil && s.ctx.Err() == nil }

// run saves the list, and calls changed after each change, until the syncer's life has ended.
func (k *Syncer) run(changed func()) {
	saving, stopSaving := context.WithCancel(context.WithoutCancel(k.life))
	var saved sync.WaitGroup
	saved.Go(func() { k.List.Run(saving) })
	for k.life.Err() == nil {
		next := k.List.Changed()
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

func (k *Syncer) spawn(task func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.life.Err() == nil {
		k.tasks.Go(task)
	}
}

// isNews notes the version that a server has named, and reports whether it had named another.
func (k *Syncer) isNews(s *Source, theirs withheld.Version, isCutOff bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if theirs.Cluster == k.List.Cluster() && !theirs.Less(k.List.Version()) {
		k.named = time.Now()
	}
	if !isCutOff && theirs.Era != 0 && theirs.Cluster == cmp.Or(k.List.Cluster(), theirs.Cluster) {
		k.vouched = time.Now()
	}
	isNews := s.theirs == nil || *s.theirs != theirs
	s.theirs = &theirs
	return isNews && (theirs.Cluster != k.stranger || theirs.Cluster == k.List.Cluster())
}

// fetch takes what a server has beyond the list, if that is still wanted when its turn has come. A long list may take any time.
func (k *Syncer) fetch(s *Source, isWanted func() bool) error {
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
func (k *Syncer) take(ctx context.Context, from *Source) error {
	signed, err := from.Withheld(ctx, k.List.Wants())
	if err != nil {
		return err
	}
	err = k.List.Take(signed)
	if err == nil && len(signed) > 0 {
		k.List.Meet(k.List.Cluster())
	}
	if !errors.Is(err, withheld.ErrOtherCluster) {
		return err
	}
	parts, err := withhold.Verify(k.bundle, signed[:1])
	if err != nil {
		return err
	}
	if k.List.Meet(parts[0].To.Cluster) {
		return k.List.Take(signed)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stranger = parts[0].To.Cluster
	return nil
}

// Welcomed takes the version in an access point's welcome.
func (k *Syncer) Welcomed(site *Source, theirs withheld.Version, isCutOff bool) {
	isWanted := func() bool { return k.List.Behind(theirs) || theirs.Cluster != k.List.Cluster() }
	if theirs.Cluster == 0 || !k.isNews(site, theirs, isCutOff) {
		return
	}
	k.spawn(func() {
		for k.fetch(site, isWanted) != nil && pause.For(site.ctx, link.DownloadRetry) {
		}
		for wait := link.DownloadRetry; k.handBack(site, theirs) != nil && k.stillHas(site, theirs) && pause.For(site.ctx, wait); {
			wait = min(2*wait, AskOriginAfter)
		}
	})
}

// stillHas reports whether a version is the last that a server has named.
func (k *Syncer) stillHas(s *Source, theirs withheld.Version) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return *s.theirs == theirs
}

// handBack gives a server what it lacks, and what a restore has undone.
func (k *Syncer) handBack(s *Source, theirs withheld.Version) error {
	if !s.isThere() || !k.List.Owes(theirs) {
		return nil
	}
	err := k.List.HandBack(s.ctx, s, theirs)
	if err != nil {
		slog.Debug("the list of what is withheld was not handed on", "error", err)
	}
	return err
}

// AnsweredWith takes the version in a look-up or a lease. The changes are fetched beside the start, which waits for none.
func (k *Syncer) AnsweredWith(given withheld.Version) {
	if !k.noteAnswer(given) {
		return
	}
	isBehind := func() bool { return k.List.Behind(given) }
	isNews := k.origin != nil && k.isNews(k.origin, given, false)
	if !isBehind() && (!isNews || !k.List.Owes(given)) {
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

// StartsBy takes the answer to a passenger's choice of a title. The tablet goes over to whichever cluster has that open,
// since one with a shared credential is never enrolled again. An answer that the title is gone waits for the list, so
// that the views which the purge ends have ended.
func (k *Syncer) StartsBy(ctx context.Context, answer originapi.Lookup) {
	switch {
	case answer.State == originapi.Unknown:
		k.AwaitVersion(ctx, answer.List)
	case answer.State == originapi.Live && answer.List.Cluster != k.List.Cluster():
		k.List.Join(answer.List.Cluster)
	}
}

// reach fetches the list up to a version: from the access point in range if that has it, and else over cellular.
func (k *Syncer) reach(ctx context.Context, version withheld.Version) {
	for _, s := range []*Source{k.site.Load(), k.origin} {
		k.awaitFetch(ctx, s, func() bool { return k.List.Behind(version) })
	}
}

// AwaitVersion is reach for a caller that someone waits for.
func (k *Syncer) AwaitVersion(ctx context.Context, version withheld.Version) {
	ctx, cancel := context.WithTimeout(ctx, AskWithin)
	defer cancel()
	k.reach(ctx, version)
}

// isDue reports a server that has not been asked unbidden for some time, and notes that it is now.
func (k *Syncer) isDue(s *Source, after time.Duration) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	isDue := s.isThere() && time.Since(s.asked) >= after
	if isDue {
		s.asked = time.Now()
	}
	return isDue
}

// KeepCurrent is called while a player waits for a chunk, so that a purge ends a film which needs no link. It never blocks.
func (k *Syncer) KeepCurrent(isMissed bool) {
	site, atSite := k.site.Load(), AskSiteAfter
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
	case k.List.Cluster() != 0 && unvouched >= AskOriginAfter && k.isDue(k.origin, AskOriginAfter):
		k.spawn(func() { _ = k.fetch(k.origin, always) }) // It is asked again.
	}
}

func (k *Syncer) askSite(site *Source) {
	if k.fetch(site, always) == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.named = time.Now()
	}
}

// Appeal asks for a newer list while the one in hand bars every view, or is lost. The caller holds no lock.
func (k *Syncer) Appeal() {
	isBarred := func() bool { return k.IsBanned() || k.List.IsLost() }
	if !isBarred() {
		return
	}
	ctx, cancel := context.WithTimeout(k.life, AskWithin)
	defer cancel()
	for _, s := range []*Source{k.site.Load(), k.origin} {
		if k.isDue(s, AppealEvery) {
			k.awaitFetch(ctx, s, isBarred)
		}
	}
}

// awaitFetch leaves a download running when ctx ends, since a whole list may take longer than anybody waits.
func (k *Syncer) awaitFetch(ctx context.Context, s *Source, isWanted func() bool) {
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

// RefusedBy takes a server's refusal of any call. One of the credential that has no proof may have a part too large to go
// with it. The caller holds no lock.
func (k *Syncer) RefusedBy(s *Source, refusal error) {
	if wire.Status(refusal) != http.StatusForbidden {
		return
	}
	hadProof := k.hearRefusal(refusal)
	if hadProof && k.List.Revokes(k.self) || !k.isDue(s, AppealEvery) {
		return
	}
	ctx, cancel := context.WithTimeout(k.life, AskWithin)
	defer cancel()
	if !hadProof {
		k.awaitFetch(ctx, s, always)
	} else if enrolment := k.List.EntryOf(k.self); enrolment != nil { // The server has not heard of it, and sends no welcome.
		_ = s.Return(ctx, originapi.Return{Parts: enrolment}) // Its next refusal brings another try.
	}
}

// ChunkRefused follows the origin's refusal of a chunk, which names no cause. It outlasts a get that is given up meanwhile,
// since a player may be told of that refusal all the same.
func (k *Syncer) ChunkRefused(p Permit, refusal error) {
	if status := wire.Status(refusal); status == http.StatusNotFound || status == http.StatusGone {
		ctx, cancel := context.WithTimeout(k.life, AskWithin)
		defer cancel()
		k.awaitFetch(ctx, k.origin, func() bool { return k.Ends(p) == nil })
	}
}

// HearOut lets an access point that looks revoked show a list by which it has been enrolled anew. If it has none, it is
// left alone for a while. Only a tablet that has itself been enrolled again shows it a credential, for the list alone:
// the revocation may be that of a cluster which it has left.
func (k *Syncer) HearOut(ctx context.Context, site *apapi.Client, dialling apapi.Config) {
	_ = k.fetch(newSource(ctx, site), always) // It stays shunned.
	site.Close()
	isRevoked := func() bool { return k.List.Revokes(site.Identity()) }
	if isRevoked() && k.isEnrolledAgain() {
		dialling.Revoked = nil
		if known, err := apapi.Dial(ctx, dialling); err == nil {
			_ = k.fetch(newSource(ctx, known), always)
			known.Close()
			k.List.Meet(k.List.Cluster()) // It is shown only once.
		}
	}
	if isRevoked() {
		pause.For(ctx, link.DownloadRetry)
	}
}

// RefusedByOrigin is RefusedBy for a call over cellular.
func (k *Syncer) RefusedByOrigin(refusal error) { k.RefusedBy(k.origin, refusal) }

// HearRefusalsOf wraps a source of keys, whose refusal to renew the tablet may have the proof of its revocation.
func (k *Syncer) HearRefusalsOf(source trust.Source) trust.Source {
	return refusalsHeard{source, k.rules}
}

// refusalsHeard is a source of keys. After a rotation a revoked tablet is a stranger, and only the refusal to renew it has the proof.
type refusalsHeard struct {
	trust.Source
	by *rules
}

// Renew implements trust.Source.
func (s refusalsHeard) Renew(ctx context.Context, certificate []byte, take func([]byte) error) error {
	err := s.Source.Renew(ctx, certificate, take)
	s.by.hearRefusal(err)
	return err
}
