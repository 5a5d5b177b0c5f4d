package origin

import (
	"context"
	"net/http"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// mostAnswers bounds the memory for signed changes, whatever versions the devices claim to have.
	mostAnswers = 64
	// holdEvery lets a run of changes share a write of the node's own copy.
	holdEvery = 50 * time.Millisecond
)

var errAwaitingSites = wire.Errorf(http.StatusServiceUnavailable,
	"the origin has been restored, and opens and takes no title until most access points have told it what was withheld: see roadside status")

// Withheld is the list of what is withheld, as one node gives it out. It signs what its mirror has, and passes on what it has
// heard beyond that.
type Withheld struct {
	authority *trust.Authority
	catalogue *catalogue.Catalogue
	held      *withhold.Holder

	runs        answers[signedRun]
	revocations answers[*trust.RevocationList]
	purges      answers[recentPurges]

	mu      sync.Mutex
	changed chan struct{}
}

type signedRun struct {
	parts originapi.Parts
	to    withheld.Version
}

// answers has what follows each revision that devices have. A fleet has only a few, so each is made once.
type answers[T any] struct {
	mu      sync.Mutex
	version withheld.Version
	after   map[int64]func() T
}

// get gives an answer that was made at a version, or later.
func (a *answers[T]) get(version withheld.Version, after int64, build func() T) T {
	a.mu.Lock()
	if a.after == nil || a.version.Less(version) {
		a.version, a.after = version, map[int64]func() T{}
	}
	answer := a.after[after]
	if answer == nil {
		answer = sync.OnceValue(build)
	}
	if after == 0 || len(a.after) < mostAnswers {
		a.after[after] = answer
	}
	a.mu.Unlock()
	return answer()
}

// Version gives that to which After leads.
func (w *Withheld) Version() withheld.Version {
	mirrored, held := w.catalogue.Withheld.Version(), w.held.Version()
	if held.Era == mirrored.Era && mirrored.Compare(held, nil) == withheld.Ahead {
		return held
	}
	return mirrored
}

// Covers reports whether a version is known to be of the list's history.
func (w *Withheld) Covers(theirs withheld.Version) bool {
	relation := w.catalogue.Withheld.Compare(theirs)
	return relation.IsCovered() || relation == withheld.Ahead && w.held.Compare(theirs).IsCovered()
}

// After gives what a device with some version lacks, or the whole list for zero. Do not change it.
func (w *Withheld) After(has withheld.Version) originapi.Parts {
	run := w.mirroredAfter(has)
	if !run.to.Less(w.Version()) {
		return run.parts
	}
	return append(run.parts[:len(run.parts):len(run.parts)], w.held.After(run.to)...)
}

func (w *Withheld) mirroredAfter(has withheld.Version) signedRun {
	version := w.catalogue.Withheld.Version()
	after, lacks := withheld.Start(version, has)
	if !lacks {
		return signedRun{to: has}
	}
	return w.runs.get(version, after, func() signedRun { return w.sign(after) })
}

func (w *Withheld) sign(after int64) signedRun {
	to, history, entries := w.catalogue.Withheld.After(w.authority, after)
	return signedRun{withhold.Sign(w.authority, after, to, history, entries), to}
}

// Changed gives a channel that is closed at the next change of the Version.
func (w *Withheld) Changed() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changed
}

// Awaited gives what a restored origin waits for before it opens. It is zero for one that is open.
func (w *Withheld) Awaited() originapi.Awaited { return w.catalogue.Withheld.Awaited() }

// AwaitsVouching is catalogue.Credentials.AwaitsVouching.
func (w *Withheld) AwaitsVouching() bool { return w.catalogue.Credentials.AwaitsVouching(w.authority) }

// AgeLimit gives the write that belongs with each change of that setting. The count rises with each.
func (w *Withheld) AgeLimit(group string, age *int, count int64) clientv3.Op {
	return w.catalogue.Withheld.AgeLimit(group, age, count)
}

// Held lists the titles that a hand-back has held.
func (w *Withheld) Held() []originapi.Title { return w.catalogue.Library.Held() }

// checkOpen comes before the origin lets a view begin, or takes a new version.
func (w *Withheld) checkOpen() error {
	if w.catalogue.Withheld.IsClosed() {
		return errAwaitingSites
	}
	return nil
}

// proof gives the signed entry that ends a credential, if there is one. The node's own copy may be a moment behind, and
// the list drops a tablet's entry after some rotations.
func (w *Withheld) proof(id trust.Identity) [][]byte {
	if w.held.Revokes(id) {
		return w.held.EntryOf(id)
	}
	if of, entry, isEnded := w.catalogue.Withheld.Revocation(id); isEnded {
		return withhold.SignExtract(w.authority, of, entry)
	}
	return nil
}

// announce closes the channel of Changed at each, until ctx ends.
func (w *Withheld) announce(ctx context.Context) {
	for told := w.Version(); ctx.Err() == nil; {
		advanced, heard := w.catalogue.Advanced(), w.held.Changed()
		if version := w.Version(); version != told {
			w.mu.Lock()
			close(w.changed)
			w.changed, told = make(chan struct{}), version
			w.mu.Unlock()
		}
		select {
		case <-advanced:
		case <-heard:
		case <-ctx.Done():
		}
	}
}

// hold brings the node's own copy up to the mirror.
func (w *Withheld) hold() error { return w.held.Take(w.mirroredAfter(w.held.Wants()).parts) }

// follow keeps the node's own copy up with the mirror, and opens a restored origin when that is due. It returns when ctx
// ends, or with the error of checkHistory.
func (w *Withheld) follow(ctx context.Context) error {
	for pause.For(ctx, holdEvery) {
		advanced, heard := w.catalogue.Advanced(), w.held.Changed()
		isSettled, err := w.checkHistory(ctx)
		if err != nil {
			return err
		}
		_ = w.hold()                         // The node takes its own signature.
		if w.catalogue.Withheld.IsClosed() { // The mirror does not show that an access point has been retired.
			isSettled = w.Awaited().Needed == 0 && w.catalogue.Withheld.OpenIfDue(ctx) == nil && isSettled
		}
		if isSettled {
			select {
			case <-advanced:
			case <-heard:
			case <-ctx.Done():
			}
		}
	}
	return nil
}
