package trust

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// firstRetry is short, since a holder that is two steps behind is shut out meanwhile.
	firstRetry = 500 * time.Millisecond
	// betweenTurns spreads 12,000 holders, at two handshakes and a write each, over a minute.
	betweenTurns = 5 * time.Millisecond
	// SlowRetry keeps a whole fleet's attempts to a thousand a second. It follows any refusal.
	SlowRetry = time.Minute
)

var (
	// ErrNothingNewer means that a server's answer is no further on than the bundle.
	ErrNothingNewer = errors.New("it has nothing newer")
	// ErrRefused matches a server's refusal of a credential.
	ErrRefused = errors.New("the credential is refused")
)

// Source is a way to the origin's keys. Each method passes an answer to take, and may try another server if that fails.
type Source interface {
	// Steps gets a server's Bundle.Steps. It must dial as Unchecked.
	Steps(ctx context.Context, take func([]Signed) error) error
	// Renew gets what Authority.Renew makes of a certificate. It must check the server, which learns the holder's name.
	Renew(ctx context.Context, certificate []byte, take func([]byte) error) error
}

// position says how far a holder's keys are, and how far its certificate.
type position struct{ keys, certificate Step }

func (p position) String() string { return fmt.Sprint(int(p.keys), "/", int(p.certificate)) }

func (b *Bundle) position() position {
	step := b.Step()
	if b.shown == nil {
		return position{step, step}
	}
	return position{step, StepOf(b.shown.Load().Leaf)}
}

func (p position) needsRenewal() bool { return p.certificate < p.keys }

// Behind reports whether CatchUp has anything to do.
func (b *Bundle) Behind() bool { return b.lag() > 0 }

// lag counts the steps that the bundle knows of, and it or its certificate has yet to take.
func (b *Bundle) lag() Step {
	at := b.position()
	return max(Step(b.ring.heard.Load()), at.keys) - min(at.keys, at.certificate)
}

// Hear takes a server's word for the step of its keys. A later one than the bundle's is only a reason to ask.
func (b *Bundle) Hear(step Step) {
	if step > b.Step() && b.ring.heard.Swap(int64(step)) != int64(step) {
		b.ring.wake()
	}
}

func (r *ring) wake() { _ = r.change(func() error { return nil }) }

func (r *ring) change(apply func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := apply()
	if err == nil {
		close(r.news)
		r.news = make(chan struct{})
	}
	return err
}

func (r *ring) watch() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.news
}

// CatchUp takes the steps that the bundle has heard of, and then renews the certificate that it shows.
func (b *Bundle) CatchUp(ctx context.Context, source Source) error {
	heard := b.ring.heard.Load()
	if Step(heard) > b.Step() {
		err := source.Steps(ctx, b.takeSteps)
		if errors.Is(err, ErrNothingNewer) {
			b.ring.heard.CompareAndSwap(heard, 0)
		} else if err != nil {
			return fmt.Errorf("learn of the origin's new keys: %w", err)
		}
	}
	if !b.position().needsRenewal() {
		return nil
	}
	err := source.Renew(ctx, b.shown.Load().Leaf.Raw, b.takeCertificate)
	if err != nil && b.position().needsRenewal() { // Another source may have been quicker.
		return fmt.Errorf("renew the credential under the origin's new keys: %w", err)
	}
	return nil
}

func (b *Bundle) takeSteps(steps []Signed) error {
	return b.ring.change(func() error {
		have := b.keys()
		if len(steps) <= len(have.steps) {
			return ErrNothingNewer
		}
		next, err := have.after(steps[len(have.steps):]...)
		if err == nil {
			b.ring.keys.Store(next)
		}
		return err
	})
}

func (b *Bundle) takeCertificate(certificate []byte) error {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return err
	}
	return b.ring.change(func() error {
		have, k := b.shown.Load(), b.keys()
		step := StepOf(cert)
		switch {
		case step <= StepOf(have.Leaf):
			return ErrNothingNewer
		case step > k.step():
			return errors.New("the certificate is of a later step than the keys")
		case Holder(cert) != Holder(have.Leaf) || !issuedBy(cert, k.generations[step.Generation()-1]):
			return errors.New("the certificate is not this credential's")
		}
		b.shown.Store(newPair(cert, have.PrivateKey))
		return nil
	})
}

// saveWait is how long a Follower waits for its disk, and before it tries that again.
const saveWait = 2 * time.Second

// Follower keeps a daemon's bundle up with the origin's keys. What it learns is public, and goes into a
// file of its own, so the files that the daemon was given may be read-only.
type Follower struct {
	bundle  *Bundle
	path    string
	changed func()
	disk    *diskcall.Guard

	// era is the origin's at its last word, and recordedIn the last one in which it had the credential on record.
	era, recordedIn atomic.Uint32

	mu          sync.Mutex
	told, saved position
	savedEra    uint32
}

// kept is a Follower's file.
type kept struct {
	Steps       []Signed
	Certificate []byte
	RecordedIn  uint32 `json:",omitempty"`
}

// NewFollower brings a bundle as far as the file at path has it. Path may be empty. Follow calls changed,
// one call at a time, after the bundle has moved on: connections from before are then best closed.
func NewFollower(bundle *Bundle, path string, changed func()) *Follower {
	k := &Follower{bundle: bundle, path: path, changed: changed, disk: diskcall.NewGuard(saveWait, 1)}
	err := k.recall()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the origin's newer keys have to be learned again", "file", path, "error", err)
	}
	k.told, k.saved = bundle.position(), bundle.position()
	k.savedEra = k.recordedIn.Load()
	return k
}

func (k *Follower) recall() error {
	text, err := diskcall.ReadRequired(k.path) // Without it, retired keys would be trusted again.
	if err != nil {
		return err
	}
	var file kept
	err = json.Unmarshal(text, &file)
	if err == nil {
		err = k.bundle.takeSteps(file.Steps)
	}
	if err != nil && !errors.Is(err, ErrNothingNewer) {
		return err
	}
	if k.bundle.Anonymous() {
		return nil
	}
	_ = k.bundle.takeCertificate(file.Certificate) // It may be that of an earlier enrolment.
	if bytes.Equal(file.Certificate, k.bundle.shown.Load().Leaf.Raw) {
		k.recordedIn.Store(file.RecordedIn)
	}
	return nil
}

// HearEra takes the origin's present era. A restored origin may have no record of the credential, and does not
// see one that is shown only to access points. So Follow shows it once in each era after the first.
func (k *Follower) HearEra(era uint32) {
	if era > FirstEra && !k.bundle.Anonymous() && k.era.Swap(era) != era {
		k.bundle.ring.wake()
	}
}

func (k *Follower) getOnRecord(ctx context.Context, source Source) error {
	era := k.era.Load()
	if era == 0 || era == k.recordedIn.Load() {
		return nil
	}
	err := source.Renew(ctx, k.bundle.shown.Load().Leaf.Raw, func([]byte) error { return nil })
	if err != nil {
		return fmt.Errorf("show the credential to the restored origin: %w", err)
	}
	k.recordedIn.Store(era)
	return nil
}

// Pace says how eagerly a Follower asks a source.
type Pace struct {
	// Turn, if set, gives the wait of a holder that is just one step behind, and so still let in. A whole
	// fleet hears of a step at once.
	Turn func() time.Duration
	// LongestRetry is about the most that it pauses after a failure.
	LongestRetry time.Duration
}

// TurnOf is the Turn of the holder at some place in a fleet.
func TurnOf(place int32) time.Duration { return time.Duration(place) * betweenTurns }

// awaitTurn returns early if the bundle catches up by other means, or falls further behind.
func (b *Bundle) awaitTurn(ctx context.Context, turn time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, turn)
	defer cancel()
	for news := b.ring.watch(); b.lag() == 1 && ctx.Err() == nil; news = b.ring.watch() {
		awaitNews(ctx, news)
	}
}

func awaitNews(ctx context.Context, news <-chan struct{}) {
	select {
	case <-news:
	case <-ctx.Done():
	}
}

// Follow catches up from a source whenever the bundle is behind, until ctx ends. Several may run at once.
func (k *Follower) Follow(ctx context.Context, source Source, pace Pace) {
	for wait, failures := firstRetry, 0; ctx.Err() == nil; {
		news := k.bundle.ring.watch()
		if failures == 0 && pace.Turn != nil {
			k.bundle.awaitTurn(ctx, pace.Turn())
		}
		err := errors.Join(k.bundle.CatchUp(ctx, source), k.getOnRecord(ctx, source))
		if err == nil {
			wait, failures = firstRetry, 0
			k.settleUntil(ctx, news)
			continue
		}
		err = errors.Join(err, k.settle())
		failures++
		refused := errors.Is(err, ErrRefused)
		if refused {
			wait = SlowRetry
		}
		if refused || failures == 2 && ctx.Err() == nil { // A single failure is usual while nodes restart.
			slog.Warn("not yet up with the origin's keys", "error", err)
		}
		pause.For(ctx, wait/2+rand.N(wait))
		wait = min(2*wait, pace.LongestRetry)
	}
}

// settleUntil returns at the next news, which a disk that fails must not put off.
func (k *Follower) settleUntil(ctx context.Context, news <-chan struct{}) {
	err := k.settle()
	if err != nil {
		slog.Warn("the origin's newer keys can't be saved yet", "file", k.path, "error", err)
	}
	for ; err != nil; err = k.settle() {
		select {
		case <-news:
			return
		case <-ctx.Done():
			return
		case <-time.After(saveWait):
		}
	}
	awaitNews(ctx, news)
}

func (k *Follower) settle() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.bundle.position()
	if now != k.told {
		slog.Info("following the origin's keys", "keys", now.keys.String(), "renewed", !now.needsRenewal())
		k.told = now
		k.changed()
	}
	file := kept{Steps: k.bundle.Steps(), RecordedIn: k.recordedIn.Load()}
	unchanged := now == k.saved && file.RecordedIn == k.savedEra
	if unchanged || k.path == "" {
		return nil
	}
	if !k.bundle.Anonymous() {
		file.Certificate = k.bundle.shown.Load().Leaf.Raw
	}
	text, err := json.Marshal(file)
	if err == nil {
		err = k.disk.Do(k.path, func() error { return durable.WriteFile(k.path, text, 0o600) })
	}
	if err == nil {
		k.saved, k.savedEra = now, file.RecordedIn
	}
	return err
}
