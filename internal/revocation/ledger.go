// Package revocation keeps the origin's list of ended credentials on an access point or a tablet.
//
// The origin signs the whole list once, and after that only what changes. A device keeps those parts as
// they were signed. So it can check its own disk, pass the parts on to tablets, and hand them back to an
// origin that a restore has made forget them.
package revocation

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/trust"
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

// part is a whole list, or changes to one.
type part struct {
	list *trust.RevocationList
	// signer is the generation of the key that signed it, or 0 if none did.
	signer int
	// notice is the version of the list's Notice.
	notice trust.ListVersion
}

// entry is one subject's line, and the part that brought it.
type entry struct {
	serial string
	since  trust.ListVersion
	part   *part
}

func (p *part) entry(subject string) entry {
	return entry{serial: p.list.Only[subject], since: p.list.Since[subject], part: p}
}

// Ledger is a device's revocations: in force, and on its disk. It is safe for concurrent use, and only
// Load, Take and Flush wait for the disk.
type Ledger struct {
	bundle    *trust.Bundle
	inForce   *trust.Revocations
	mostParts int
	restored  chan struct{}

	// writing is held from a change until it is on the disk. It comes before mu.
	writing sync.Mutex
	copies  copies

	mu sync.Mutex
	// parts are the whole list and the changes since, and entries what they add up to.
	parts   []*part
	entries map[string]entry
	// undone has the entries of earlier eras that the present one lacks. They stay in force.
	undone map[string]entry
	// signer is the oldest among the parts', and notice the newest of their notices' versions.
	signer     int
	notice     trust.ListVersion
	wantsWhole bool
}

// New makes a ledger that knows nothing until Load or Take. With an empty path it has no file.
func New(path string, bundle *trust.Bundle, inForce *trust.Revocations) *Ledger {
	return &Ledger{
		bundle: bundle, inForce: inForce, mostParts: leastParts + rand.N(leastParts), restored: make(chan struct{}, 1),
		copies: copiesAt(path), entries: map[string]entry{}, undone: map[string]entry{},
	}
}

// Load puts the saved list in force, if there is one. If all that it finds is damaged or another
// cluster's, it fails, and the revocations are Unknown until a whole list comes.
func (l *Ledger) Load() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	saved, err := l.copies.read(l.bundle.WithRetired())
	if len(saved) == 0 {
		l.inForce.Unknown.Store(err != nil)
		return err
	}
	l.replay(saved)
	_ = l.save(nil) // This mends the other copy, and Flush tries again if it fails.
	return nil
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
		case p.list.Whole():
			l.begin(p)
		case l.follows(p.list):
			l.extend(p)
		}
	}
}

// Take puts what the origin signed in force, in order, and saves it. It passes over what is not news. If
// the disk fails, all is in force nonetheless, and Flush tries again.
func (l *Ledger) Take(lists ...*trust.RevocationList) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var added []*part
	var refused error
	for _, list := range lists {
		var p *part
		p, refused = l.take(list)
		if refused != nil {
			break
		}
		if p != nil {
			added = append(added, p)
		}
	}
	return errors.Join(refused, l.save(added))
}

func (l *Ledger) take(list *trust.RevocationList) (added *part, err error) {
	p, err := open(l.bundle, list)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	has, list := l.version(), p.list
	switch {
	case list.Version.Less(has), list.Version == has && !list.Whole():
		return nil, nil
	case list.Whole():
		l.carryOver(list.Version.Era)
		l.begin(p)
	case has != trust.ListVersion{} && l.follows(list):
		l.extend(p)
	default:
		l.wantsWhole = true
		return nil, ErrGap
	}
	return p, nil
}

// open checks all of a list's signatures.
func open(bundle *trust.Bundle, list *trust.RevocationList) (*part, error) {
	signed, signer, err := bundle.SignedPart(list)
	if err != nil {
		return nil, err
	}
	p := &part{list: signed, signer: signer}
	if signed.Notice.Signature == nil {
		return p, nil
	}
	notice, err := bundle.OpenNotice(signed.Notice)
	if err != nil {
		return nil, err
	}
	p.notice = notice.Version
	return p, nil
}

func (l *Ledger) follows(changes *trust.RevocationList) bool {
	if len(l.parts) == 0 {
		return false
	}
	has := l.parts[len(l.parts)-1].list.Version
	return changes.From.Era == has.Era && !has.Less(changes.From)
}

// carryOver keeps what a restore may have undone, ahead of the whole list of an era. What a retired key
// signed is left behind: it may be a thief's.
func (l *Ledger) carryOver(era uint32) {
	if l.version().Era < era {
		for subject, e := range l.entries {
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

// begin makes a whole list all that is in force, but for what is undone.
func (l *Ledger) begin(p *part) {
	l.parts, l.entries = nil, make(map[string]entry, len(p.list.Only))
	l.signer, l.notice = p.signer, p.notice
	l.wantsWhole = false
	l.extend(p)
	all := make(map[string]string, len(p.list.Only))
	maps.Copy(all, p.list.Only)
	for subject, e := range l.undone {
		all[subject] = e.serial
	}
	l.inForce.Replace(all)
	if len(l.undone) > 0 {
		select {
		case l.restored <- struct{}{}:
		default:
		}
	}
}

// extend puts a part in force. Of two entries for one subject, the later stands.
func (l *Ledger) extend(p *part) {
	l.parts = append(l.parts, p)
	l.signer = min(l.signer, p.signer)
	if l.notice.Less(p.notice) {
		l.notice = p.notice
	}
	for subject := range p.list.Only {
		e := p.entry(subject)
		l.entries[subject] = e
		if !e.since.Less(l.undone[subject].since) {
			delete(l.undone, subject)
			l.inForce.Only(subject, e.serial)
		}
	}
}

func (l *Ledger) retired(signer int) bool { return signer < l.bundle.Step().OldestAccepted() }

// Version gives the version of the list. It is zero if there is none, or a retired key signed some of it. Such a
// list stays in force, and any whole one replaces it.
func (l *Ledger) Version() trust.ListVersion {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.version()
}

func (l *Ledger) version() trust.ListVersion {
	if len(l.parts) == 0 || l.retired(l.signer) {
		return trust.ListVersion{}
	}
	return l.parts[len(l.parts)-1].list.Version
}

// Wants gives the version whose changes the origin should send, or zero for the whole list. A list is
// signed again as soon as the keys are switched, so it is never left with a retired key's signature.
func (l *Ledger) Wants() trust.ListVersion {
	l.mu.Lock()
	defer l.mu.Unlock()
	overgrown := len(l.parts) > l.mostParts+len(l.entries)/entriesPerPart
	if l.wantsWhole || overgrown || l.signer < l.bundle.Step().Generation() {
		return trust.ListVersion{}
	}
	return l.version()
}

// NoticeVersion gives the version that Notices lead to.
func (l *Ledger) NoticeVersion() trust.ListVersion {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notice
}

// Notices gives what a tablet with some version lacks, in order.
func (l *Ledger) Notices(has trust.ListVersion) (notices []trust.Signed) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.parts {
		if has.Less(p.notice) {
			notices = append(notices, p.list.Notice)
		}
	}
	return notices
}

// WholeNotice gives the last whole notice. If there have been changes since, the ledger then wants a newer one.
func (l *Ledger) WholeNotice() trust.Signed {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.parts) == 0 {
		return trust.Signed{}
	}
	l.wantsWhole = l.wantsWhole || l.parts[0].notice != l.notice
	return l.parts[0].list.Notice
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
	owed := l.undoneParts()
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

func (l *Ledger) undoneParts() []*part {
	l.mu.Lock()
	defer l.mu.Unlock()
	parts := map[*part]bool{}
	for _, e := range l.undone {
		parts[e.part] = true
	}
	return slices.Collect(maps.Keys(parts))
}

// Flush writes what the disk has refused, if anything.
func (l *Ledger) Flush() error { return l.Take() }

// save adds changes to the files, and otherwise writes them anew if they need it. The caller holds writing.
func (l *Ledger) save(added []*part) error {
	if slices.ContainsFunc(added, func(p *part) bool { return p.list.Whole() }) {
		l.copies.stale = true
	}
	if !l.copies.stale && l.copies.add(added) == nil {
		return nil
	}
	return l.copies.replace(append(l.undoneParts(), l.parts...))
}
