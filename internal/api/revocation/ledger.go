// Package revocation keeps the origin's list of ended credentials on an access point or a tablet.
//
// The origin signs the whole list once, and after that only what changes. A device keeps those parts as
// they were signed. So it can check its own disk, pass the parts on to tablets, and hand them back to an
// origin that a restore has made forget them.
package revocation

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/trust"
)

const (
	// A ledger wants the whole list again once it has leastParts to twice as many, since each costs a
	// signature's check at a start. The range keeps a fleet from asking at once.
	leastParts = 500
	// entriesPerPart lets a longer list have more parts, so that it adds at most 2 kB to the mean cost of a change.
	entriesPerPart = 16
)

// ErrGap means that changes do not follow on from the list that a ledger has.
var ErrGap = errors.New("the changes to the revocations follow a list that is not here")

// Ledger is a device's revocations: on its disk, and then in force, so that it never forgets one that it has acted on. It is safe for concurrent use, and only
// Load, Take and Flush wait for the disk.
type Ledger struct {
	bundle    *trust.Bundle
	inForce   *trust.Revocations
	mostParts int
	// restored holds at most one value.
	restored chan struct{}

	// taking is held from a change until it is in force. It comes before mu.
	taking sync.Mutex
	copies copies
	spare  spare

	mu sync.Mutex
	// parts are the whole list and the changes since, and entries what they add up to.
	parts   []*part
	entries map[string]entry
	// undone has the entries of earlier eras that the present one lacks. They stay in force.
	undone map[string]entry
	// signer is the oldest among the parts', and notice the newest of their notices' versions.
	signer int
	// signedAt is the latest step that the parts name.
	signedAt   trust.Step
	notice     trust.ListVersion
	wantsWhole bool
	// waiting has the subjects whose entries are yet to be put in force, and waitingWhole stands for all.
	waiting      []string
	waitingWhole bool
	// told has the parts that are in force, and toldNotice their version. No others are passed on.
	told       []*part
	toldNotice trust.ListVersion
	unsaved    unsaved
	saving     *saving
	// lacking is set while the copies are not known to have all the parts, and spared while there may be a spare one.
	lacking, spared bool
	// filed is set once the folder has a list, sound or not.
	filed bool
}

// New makes a ledger that knows nothing until Load or Take. With an empty path it has no file.
func New(path string, bundle *trust.Bundle, inForce *trust.Revocations) *Ledger {
	return &Ledger{
		bundle: bundle, inForce: inForce, mostParts: leastParts + rand.N(leastParts),
		restored: make(chan struct{}, 1),
		copies:   copiesAt(path), spare: spare{path: sparePath(path)}, entries: map[string]entry{}, undone: map[string]entry{},
	}
}

// Load puts the saved list in force, if there is one. If all that it finds is damaged or another
// cluster's, or lacks revocations that the disk refused, it fails, and they are Unknown until a whole list comes.
func (l *Ledger) Load() error {
	l.taking.Lock()
	defer l.taking.Unlock()
	saved, err := l.copies.read(l.bundle.WithRetired())
	l.filed = len(saved) > 0 || err != nil
	if len(saved) > 0 {
		err = nil
	}
	spared := l.spare.read(l.bundle.WithRetired(), l.filed)
	if len(spared) > 0 && (len(saved) == 0 || lastVersion(saved).Less(lastVersion(spared))) {
		saved, l.copies.stale, l.spared = spared, true, true
	}
	if len(saved) > 0 {
		l.replay(saved)
		l.enforce()
	}
	if l.copies.areBehind() {
		err = errors.Join(err, errBehind)
	}
	l.inForce.Unknown.Store(err != nil)
	_, _ = l.save(nil), l.Settle() // This mends the other copy, and Flush tries again if it fails.
	return err
}

func (l *Ledger) replay(saved []*part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	era := saved[len(saved)-1].list.Version.Era
	for _, p := range saved {
		switch {
		case p.list.Version.Era < era:
			for subject := range p.list.Only {
				l.keepUndone(subject, p.entry(subject))
			}
		case p.isWhole():
			l.begin(p)
		case len(l.parts) > 0 && p.follows(l.parts):
			l.extend(p)
		}
	}
}

// Take saves what the origin signed, in order, and then puts it in force. It passes over what is not news. If
// the disk fails or hangs, all is in force nonetheless, and Flush tries again.
func (l *Ledger) Take(lists ...*trust.RevocationList) error {
	refused, unsaved := l.take(lists)
	if errors.Is(unsaved, errHanging) {
		unsaved = l.Settle()
	}
	return errors.Join(refused, unsaved)
}

// Hear is Take for a caller that must go on. It leaves a slow write to end by itself.
func (l *Ledger) Hear(lists ...*trust.RevocationList) error { return errors.Join(l.take(lists)) }

func (l *Ledger) take(lists []*trust.RevocationList) (refused, unsaved error) {
	l.taking.Lock()
	defer l.taking.Unlock()
	parts, forged := openAll(l.bundle, lists)
	added, gap := l.add(parts)
	unsaved = l.save(added)
	l.enforce()
	return errors.Join(forged, gap), unsaved
}

// add takes in those of the parts that are news. No list replaces one that is known to be newer: a whole one must
// get as far, by itself or with the changes that follow it.
func (l *Ledger) add(parts []*part) (added []*part, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, p := range parts {
		offered := chain(parts[i:])
		has := l.vouched(offered)
		switch {
		case p.isWhole() && lastVersion(offered).Less(has), !p.isWhole() && !has.Less(p.list.Version):
			continue
		case p.isWhole():
			l.carryOver(p.list.Version.Era)
			l.begin(p)
		case len(l.parts) > 0 && !l.retired(l.signer) && p.follows(l.parts):
			l.extend(p)
		default:
			l.wantsWhole = true
			return added, ErrGap
		}
		added = append(added, p)
	}
	return added, nil
}

// vouched is the version that some parts must reach: that of the newest one here which they can't overrule. What a retired
// key signed may be a thief's, but only a list from after its retirement is sure to have all of that which was not.
func (l *Ledger) vouched(offered []*part) trust.ListVersion {
	var step trust.Step
	for _, p := range offered {
		step = max(step, p.signedAt)
	}
	step = min(cmp.Or(step, l.bundle.Step()), l.bundle.Step()) // An earlier release names none.
	for _, p := range slices.Backward(l.parts) {
		if p.signer >= step.OldestAccepted() {
			return p.list.Version
		}
	}
	return trust.ListVersion{}
}

// chain gives the first part, and if that is a whole list, the changes that follow on from it.
func chain(parts []*part) []*part {
	n := 1
	for parts[0].isWhole() && n < len(parts) && !parts[n].isWhole() && parts[n].follows(parts[:n]) && lastVersion(parts[:n]).Less(parts[n].list.Version) {
		n++
	}
	return parts[:n]
}

// enforce puts in force what has been taken in.
func (l *Ledger) enforce() {
	l.mu.Lock()
	defer l.mu.Unlock()
	serialOf := func(subject string) string {
		if e, undone := l.undone[subject]; undone {
			return e.serial
		}
		return l.entries[subject].serial
	}
	if l.waitingWhole {
		all := make(map[string]string, len(l.entries))
		for _, subjects := range []map[string]entry{l.entries, l.undone} {
			for subject := range subjects {
				all[subject] = serialOf(subject)
			}
		}
		l.inForce.Replace(all)
	} else {
		for _, subject := range l.waiting {
			l.inForce.Only(subject, serialOf(subject))
		}
	}
	l.waiting, l.waitingWhole = nil, false
	l.told, l.toldNotice = l.parts, l.notice
}

// carryOver keeps what a restore may have undone, ahead of the whole list of an era. What a retired key
// signed is left behind: it may be a thief's.
func (l *Ledger) carryOver(era uint32) {
	for subject, e := range l.entries {
		if e.part.list.Version.Era < era {
			l.keepUndone(subject, e)
		}
	}
	maps.DeleteFunc(l.undone, func(_ string, e entry) bool { return l.retired(e.part.signer) || e.part.list.Version.Era >= era })
}

func (l *Ledger) keepUndone(subject string, e entry) {
	other, kept := l.undone[subject]
	if !kept || other.since.Less(e.since) {
		l.undone[subject] = e
	}
}

// begin makes a whole list all that is to be in force, but for what is undone.
func (l *Ledger) begin(p *part) {
	l.parts, l.entries = nil, make(map[string]entry, len(p.list.Only))
	l.signer, l.signedAt, l.notice = p.signer, p.signedAt, p.notice
	l.wantsWhole, l.waitingWhole = false, true
	l.extend(p)
	if len(l.undone) > 0 {
		select {
		case l.restored <- struct{}{}:
		default:
		}
	}
}

// extend adds a part. Of two entries for one subject, the later stands.
func (l *Ledger) extend(p *part) {
	l.parts = append(l.parts, p)
	l.signer, l.signedAt = min(l.signer, p.signer), max(l.signedAt, p.signedAt)
	if l.notice.Less(p.notice) {
		l.notice = p.notice
	}
	for subject := range p.list.Only {
		e := p.entry(subject)
		l.entries[subject] = e
		if !e.since.Less(l.undone[subject].since) {
			delete(l.undone, subject)
			l.waiting = append(l.waiting, subject)
		}
	}
}

func (l *Ledger) retired(signer int) bool { return signer < l.bundle.Step().OldestAccepted() }

// Version gives the version of the list. It is zero if there is none, or the keys have been switched since
// some of it was signed, or retired since all of it was. Such a list stays in force, and is due to be fetched whole.
func (l *Ledger) Version() trust.ListVersion {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.version()
}

func (l *Ledger) version() trust.ListVersion {
	step := l.bundle.Step()
	retiredSince := l.signedAt > 0 && l.signedAt.OldestAccepted() < step.OldestAccepted()
	if len(l.parts) == 0 || l.signer < step.Generation() || retiredSince {
		return trust.ListVersion{}
	}
	return lastVersion(l.parts)
}

// Wants gives the version whose changes the origin should send, or zero for the whole list.
func (l *Ledger) Wants() trust.ListVersion {
	l.mu.Lock()
	defer l.mu.Unlock()
	overgrown := len(l.parts) > l.mostParts+len(l.entries)/entriesPerPart
	if l.wantsWhole || overgrown || l.inForce.Unknown.Load() {
		return trust.ListVersion{}
	}
	return l.version()
}

// Restored gets a value when the origin's list turns out to lack some of an earlier era's.
func (l *Ledger) Restored() <-chan struct{} { return l.restored }

// Owed reports whether HandBack has anything to give.
func (l *Ledger) Owed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.undone) > 0
}

// HandBack gives the origin each part that has an entry which a restore undid. A whole fleet does so
// at once, so each takes its own order, and leaves out what has come back meanwhile.
func (l *Ledger) HandBack(ctx context.Context, reinstate func(context.Context, *trust.RevocationList) error) error {
	l.mu.Lock()
	owed := l.undoneParts()
	l.mu.Unlock()
	rand.Shuffle(len(owed), func(i, j int) { owed[i], owed[j] = owed[j], owed[i] })
	for _, p := range owed {
		if !l.owes(p) {
			continue
		}
		err := reinstate(ctx, p.list)
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) owes(p *part) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for subject := range p.list.Only {
		if l.undone[subject].part == p {
			return !l.retired(p.signer)
		}
	}
	return false
}

// undoneParts needs the lock.
func (l *Ledger) undoneParts() []*part {
	parts := map[*part]bool{}
	for _, e := range l.undone {
		parts[e.part] = true
	}
	return slices.Collect(maps.Keys(parts))
}

// Flush writes what the disk has refused, if anything.
func (l *Ledger) Flush() error { return l.Hear() }
