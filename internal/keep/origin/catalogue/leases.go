package catalogue

import (
	"context"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/lease"
)

const leaseName = "term"

// leaseSetting is the one row of its table.
type leaseSetting struct {
	Setting lease.Setting
	// Era is that in which it was written.
	Era uint32
	// Outlasted is the latest era in which all leases of earlier ones were seen to have ended.
	Outlasted uint32 `cbor:",omitempty"`
}

// Leases has the term of leases, and times the changes that they contradict as the mirror takes them in.
type Leases struct {
	// Longest is the longest term that this node allows, and so stands for the term that a restore has lost. Set it before any use.
	Longest time.Duration

	mirror *mirror
	// New sets these once they are made.
	log         *AuditLog
	credentials *Credentials
	library     *Library

	settings *table[leaseSetting]

	// The mirror's lock guards the rest.
	horizon lease.Horizon
	// timed is what the horizon was last set by.
	timed timedSetting
	// replaced and revoked have what the mirror is taking in: live titles as they were, and subjects.
	replaced []originapi.Title
	revoked  []string
}

type timedSetting struct {
	readings int
	era      uint32
	revision int64
}

// newLeases must come before the tables that it looks at, so that it sees their rows before each change.
func newLeases(m *mirror) *Leases {
	l := &Leases{mirror: m, settings: mirrored[leaseSetting](m, "lease", nil)}
	m.takers, m.applied = append(m.takers, l.notice), l.timeChanges
	return l
}

func (l *Leases) notice(record *mvccpb.KeyValue, _ bool) error {
	name, isTitle := strings.CutPrefix(string(record.Key), l.library.titles.prefix)
	if isTitle && l.library.titles.rows[name].value.State == originapi.Live {
		l.replaced = append(l.replaced, l.library.titles.rows[name].value)
	}
	subject, isEnding := strings.CutPrefix(string(record.Key), l.credentials.ended.prefix)
	if isEnding {
		l.revoked = append(l.revoked, subject)
	}
	return nil
}

// timeChanges takes no account of whether a title was within its dates, on which the nodes' clocks may differ.
func (l *Leases) timeChanges() {
	now := time.Now()
	current := timedSetting{l.mirror.readings, l.mirror.now().Era, l.settings.rows[leaseName].revision}
	if current != l.timed {
		l.horizon.Set(now, l.setting())
	}
	if current.readings != l.timed.readings || current.era != l.timed.era {
		l.horizon.Miss(now)
	}
	for _, was := range l.replaced {
		is := l.library.title(was.Name)
		stands := is.State == originapi.Live && is.Version == was.Version && is.From.Equal(was.From) && is.Until.Equal(was.Until)
		if !stands {
			l.horizon.Change(now, l.titleKey(was.Name))
		}
	}
	for _, subject := range l.revoked {
		l.horizon.Change(now, l.credentials.ended.prefix+subject)
	}
	l.timed, l.replaced, l.revoked = current, nil, nil
}

// setting allows for a restore, before which the term may have been any. It needs the lock.
func (l *Leases) setting() lease.Setting {
	stored, era := l.settings.rows[leaseName].value, l.mirror.now().Era
	if era > trust.FirstEra && stored.Era != era {
		return stored.Setting.After(l.Longest)
	}
	return stored.Setting
}

// Term gives the operator's choice.
func (l *Leases) Term() time.Duration {
	l.mirror.mu.RLock()
	defer l.mirror.mu.RUnlock()
	return l.setting().Term
}

func (l *Leases) wait(key string) time.Duration {
	l.mirror.mu.RLock()
	defer l.mirror.mu.RUnlock()
	return l.horizon.Wait(time.Now(), key)
}

// WaitForTitle gives the time until no lease contradicts a title as the mirror has it.
func (l *Leases) WaitForTitle(name string) time.Duration {
	if l.isNew(name) {
		return 0
	}
	return l.wait(l.titleKey(name))
}

// isNew reports a title that any lease has as it is now, or not at all.
func (l *Leases) isNew(name string) bool {
	l.mirror.mu.RLock()
	defer l.mirror.mu.RUnlock()
	return l.library.named(name).Changes <= 1 && l.areAllOfThisEra()
}

// areAllOfThisEra reports that no lease can have a title which a restore has lost. It needs the lock.
func (l *Leases) areAllOfThisEra() bool {
	era := l.mirror.now().Era
	return era == trust.FirstEra || l.settings.rows[leaseName].value.Outlasted == era
}

// titleKey is the same for either spelling of a name.
func (l *Leases) titleKey(name string) string {
	return l.library.titles.prefix + title.Spelling(name)
}

// WaitForRevocation gives the time until no ended credential of a subject has a lease. Only tablets play by one.
func (l *Leases) WaitForRevocation(subject originapi.Subject) time.Duration {
	if subject.Role != trust.RoleTablet {
		return 0
	}
	return l.wait(l.credentials.RevocationKey(trust.Identity{Role: subject.Role, Name: subject.Name}))
}

// WaitForTerm gives the time until no lease is longer than the term.
func (l *Leases) WaitForTerm() time.Duration {
	l.mirror.mu.RLock()
	defer l.mirror.mu.RUnlock()
	return l.horizon.WaitForFormer(time.Now())
}

// WaitForAll gives the time until every lease so far has ended.
func (l *Leases) WaitForAll() time.Duration {
	l.mirror.mu.RLock()
	defer l.mirror.mu.RUnlock()
	return l.horizon.WaitForAll(time.Now())
}

// SetTerm is a command's one step. It asks mayLengthen before it stores a longer term.
func (l *Leases) SetTerm(ctx context.Context, term time.Duration, mayLengthen func() error) error {
	return l.mirror.Update(ctx, func() error {
		l.mirror.mu.RLock()
		was, era, unchanged := l.setting(), l.mirror.now().Era, l.settings.unchanged(leaseName)
		outlasted := l.settings.rows[leaseName].value.Outlasted
		l.mirror.mu.RUnlock()
		if term > was.Term {
			err := mayLengthen()
			if err != nil {
				return err
			}
		}
		step := Step{Last: true, Answer: originapi.LeaseTerm{Seconds: term.Seconds()}}
		writes := []clientv3.Op{l.log.logged(ctx, "lease", term.String())}
		if term != was.Term { // Storing it again would begin the wait for a former term anew.
			writes = append(writes, l.settings.put(leaseName, leaseSetting{was.WithTerm(term), era, outlasted}))
		}
		return l.mirror.writeStep(ctx, step, []clientv3.Cmp{unchanged}, writes...)
	})
}

// ForgetFormer strikes off a former term or era whose leases have ended, so that a node which starts need not wait for it.
func (l *Leases) ForgetFormer(ctx context.Context) error {
	l.mirror.mu.RLock()
	was, era, unchanged := l.setting(), l.mirror.now().Era, l.settings.unchanged(leaseName)
	now := time.Now()
	hasFormer := was.Former > 0 || was.Term > 0 && !l.areAllOfThisEra()
	isOver := hasFormer && l.horizon.WaitForFormer(now) == 0 && l.horizon.WaitForMissed(now) == 0
	l.mirror.mu.RUnlock()
	if !isOver {
		return nil
	}
	return l.mirror.write(ctx, []clientv3.Cmp{unchanged, InEra(era)}, l.settings.put(leaseName, leaseSetting{lease.Setting{Term: was.Term}, era, era}))
}

// Keys gives how the keys begin on which a lease depends.
func (l *Leases) Keys() []string {
	return []string{l.settings.prefix, l.library.titles.prefix, l.credentials.ended.prefix}
}

// Source gives the titles as they are now. The channel is closed when one changes.
func (l *Leases) Source(now time.Time) (*lease.Source, <-chan struct{}) {
	l.mirror.mu.RLock()
	rows := make([]lease.Row, 0, len(l.library.titles.rows))
	for name, record := range l.library.titles.rows {
		t := record.value
		entry := lease.Entry{Name: name, Version: t.Version, Manifest: t.Manifest, Tracks: l.library.versions.rows[versionName(name, t.Version)].value.Tracks}
		fitsPass := len(entry.Tracks) <= originapi.MaxPassTracks
		rows = append(rows, lease.Row{Entry: entry, Live: t.State == originapi.Live && fitsPass, From: t.From, Until: t.Until, Revision: record.revision})
	}
	era, revision, changed := l.mirror.now().Era, l.mirror.revision, l.library.retitled
	l.mirror.mu.RUnlock()
	return lease.NewSource(rows, era, revision, now), changed
}
