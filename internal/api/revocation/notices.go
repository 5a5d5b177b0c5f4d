package revocation

import (
	"context"
	"sync"

	"velmora.example/roadside.git/internal/api/trust"
)

// NoticeVersion gives the version that Notices lead to.
func (l *Ledger) NoticeVersion() trust.ListVersion {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.toldNotice
}

// Notices gives what a tablet with some version lacks, in order.
func (l *Ledger) Notices(has trust.ListVersion) (notices []trust.Signed) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.told {
		if has.Less(p.notice) {
			notices = append(notices, p.list.Notice)
		}
	}
	return notices
}

// WholeNotice gives one notice that has all, for a tablet that takes no changes. If the latest of those came with no signature
// for one, as from an earlier release, the ledger wants the whole list, and waits for it until ctx ends.
func (l *Ledger) WholeNotice(ctx context.Context) trust.Signed {
	l.mu.Lock()
	rebuilt := l.toldRebuilt
	l.mu.Unlock()
	if rebuilt != nil {
		notice, err := rebuilt()
		if err == nil {
			return notice
		}
	}
	for {
		notice, newer := l.lastWholeNotice()
		if newer == nil {
			return notice
		}
		select {
		case <-newer:
		case <-ctx.Done():
			return notice
		}
	}
}

// rebuilder gives a function that adds up some parts, the last of which has a notice. It does so once, and only if it is called.
func rebuilder(bundle *trust.Bundle, parts []*part) func() (trust.Signed, error) {
	return sync.OnceValues(func() (trust.Signed, error) {
		last := parts[len(parts)-1]
		list := trust.RevocationList{Version: last.notice, Only: map[string]string{}, Since: map[string]trust.ListVersion{}}
		for _, p := range parts {
			for subject, serial := range p.list.Only {
				if trust.HasRole(subject, trust.RoleAP) {
					list.Only[subject], list.Since[subject] = serial, p.list.Since[subject]
				}
			}
		}
		return bundle.WholeNotice(list, last.signedAt, last.list.WholeSignature)
	})
}

// lastWholeNotice also gives, if that lacks something, a channel that is closed when there may be a newer one.
func (l *Ledger) lastWholeNotice() (notice trust.Signed, newer <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.told) == 0 {
		return notice, nil
	}
	if !l.wantsWhole && l.parts[0].notice != l.notice {
		l.wantsWhole = true
		signal(l.wanting)
	}
	if l.told[0].notice != l.toldNotice {
		newer = l.enforced
	}
	return l.told[0].list.Notice, newer
}

// Wanting gets a value when a tablet waits for what Wants now gives.
func (l *Ledger) Wanting() <-chan struct{} { return l.wanting }
