package revocation

import (
	"context"

	"velmora.example/roadside.git/internal/trust"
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

// WholeNotice gives one notice that has all, for a tablet that takes no changes. If there have been any since the last,
// the ledger wants a newer one, and waits for it until ctx ends.
func (l *Ledger) WholeNotice(ctx context.Context) trust.Signed {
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
