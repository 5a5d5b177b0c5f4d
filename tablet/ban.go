package tablet

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
)

const (
	banFile = "ban"
	// appealEvery is the least time between a banned tablet's questions to the origin, and appealWithin the wait for each.
	appealEvery, appealWithin = 5 * time.Second, 2 * time.Second
)

var errRevoked = fmt.Errorf("%w to this tablet, since it was revoked", errRefused)

// A ban is the origin's own word that the tablet's credential is revoked. No view is given a chunk until a later look-up succeeds.
// An access point's refusal makes none: it is not signed, and may be out of date.
type ban struct {
	holds atomic.Bool
	saver *durable.Saver
	// changing is held for a change of holds, or of refusals, which counts the times that the origin has said so.
	changing sync.Mutex
	refusals atomic.Uint64
	// appealing is held for an appeal, and guards appealed.
	appealing sync.Mutex
	appealed  time.Time
}

// savedBan names the credential by its key, since a tablet that has been enrolled again keeps its spool.
type savedBan struct {
	Holds bool   `cbor:"1,keyasint"`
	Key   []byte `cbor:"2,keyasint"`
}

func (b *ban) recall(s *spool, key []byte) {
	save := func() error { return s.keepTwins(banFile, savedBan{b.holds.Load(), key}) }
	b.saver = durable.NewSaver(save, func(err error) { slog.Warn("the tablet's revocation can't be saved yet", "error", err) })
	saved := recallWord[savedBan](s, banFile)
	b.holds.Store(saved.Holds && bytes.Equal(saved.Key, key))
}

func (b *ban) impose() {
	b.changing.Lock()
	defer b.changing.Unlock()
	b.refusals.Add(1)
	b.set(true)
}

// lift takes the count of refusals from before a look-up was sent. One that has come since may be later than the answer.
func (b *ban) lift(refusals uint64) (isLifted bool) {
	b.changing.Lock()
	defer b.changing.Unlock()
	isLifted = b.refusals.Load() == refusals
	if isLifted {
		b.set(false)
	}
	return isLifted
}

// askWhichIsLater follows an answer that overlapped a refusal, which may have been a passing one. An access point
// may not have heard of a revocation yet, so the answer's own way counts only if cellular gives no word.
func (t *Tablet) askWhichIsLater(ctx context.Context, w way, name string) {
	if t.origin != nil {
		err := t.askToLift(ctx, t.origin, name)
		if err == nil || wire.CredentialRefused(err) {
			return
		}
	}
	_ = t.askToLift(ctx, w, name) // The ban stays if that fails too.
}

func (t *Tablet) askToLift(ctx context.Context, w way, name string) error {
	ctx, cancel := context.WithTimeout(ctx, appealWithin)
	defer cancel()
	refusals := t.ban.refusals.Load()
	_, err := t.ask(ctx, w, t.newQuestion(name))
	if err == nil {
		t.ban.lift(refusals)
	}
	return err
}

func (b *ban) set(holds bool) {
	if b.holds.Swap(holds) != holds {
		b.saver.Changed()
	}
}

// appeal asks whether a ban still holds, since a restored origin may refuse a sound credential until it has its
// revocations back. The caller doesn't hold the lock.
func (t *Tablet) appeal() {
	b := &t.ban
	if !b.holds.Load() || t.origin == nil {
		return
	}
	b.appealing.Lock()
	defer b.appealing.Unlock()
	if time.Since(b.appealed) < appealEvery {
		return
	}
	_ = t.askIfAccepted(t.life) // The answer has been noted.
	b.appealed = time.Now()
}

// askIfAccepted makes one look-up over cellular, for the origin's word on the tablet's credential.
func (t *Tablet) askIfAccepted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, appealWithin)
	defer cancel()
	_, err := t.lookUpBy(ctx, t.origin, t.newQuestion(originapi.ListName))
	t.noteOriginsWord(err)
	return err
}
