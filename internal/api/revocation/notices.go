package revocation

import "velmora.example/roadside.git/internal/api/trust"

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
