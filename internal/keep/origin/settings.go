package origin

import (
	"context"
	"net/http"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
)

// TabletSettings gives each look-up and lease the tablets' central settings, as current as its titles are.
// A nil one has none.
type TabletSettings struct {
	record SettingsRecord
	sign   func(value []byte) (*trust.Signed, error)

	reading *semaphore.Weighted
	last    atomic.Pointer[readSettings]
}

type readSettings struct {
	revision int64
	signed   *trust.Signed
}

// NewTabletSettings follows a record that only commands and merges write. Sign gives nil for a value with nothing for tablets.
func NewTabletSettings(record SettingsRecord, sign func(value []byte) (*trust.Signed, error)) *TabletSettings {
	t := &TabletSettings{record: record, sign: sign, reading: semaphore.NewWeighted(1)}
	t.last.Store(&readSettings{})
	return t
}

// SettingsRecord says where in etcd they are, and how the age limit is kept there.
type SettingsRecord = catalogue.Settings

func (t *TabletSettings) stored() *SettingsRecord {
	if t == nil {
		return nil
	}
	return &t.record
}

// withKey adds the settings' key to some others.
func (t *TabletSettings) withKey(others ...string) []string {
	if t == nil {
		return others
	}
	return append(others, t.record.Key)
}

// asOf gives settings that are no older than a revision. Callers who want the same one share a read.
func (t *TabletSettings) asOf(ctx context.Context, etcd clientv3.KV, revision int64, options ...clientv3.OpOption) (*trust.Signed, error) {
	last := t.last.Load()
	if last.revision >= revision {
		return last.signed, nil
	}
	ctx, cancel := context.WithTimeout(ctx, inquiryWait)
	defer cancel()
	err := t.reading.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer t.reading.Release(1)
	last = t.last.Load()
	if last.revision >= revision {
		return last.signed, nil
	}
	answer, err := etcd.Get(ctx, t.record.Key, options...)
	if err != nil {
		return nil, err
	}
	next := &readSettings{revision: answer.Header.Revision}
	for _, record := range answer.Kvs {
		next.signed, err = t.sign(record.Value)
		if err != nil {
			return nil, err
		}
	}
	t.last.Store(next)
	return next.signed, nil
}

// settingsReader reads the tablets' central settings for look-ups and leases.
type settingsReader struct {
	catalogue *catalogue.Catalogue
	etcd      clientv3.KV
	hooks     *Hooks
	member    *member.Member
}

// tabletSettings gives them as of the mirror's revision, which each command raises.
func (s *settingsReader) tabletSettings(ctx context.Context) (*trust.Signed, error) {
	if s.hooks.TabletSettings == nil {
		return nil, nil
	}
	var options []clientv3.OpOption
	if s.member != nil { // Its own etcd has all that the mirror has, with no majority too.
		options = append(options, clientv3.WithSerializable())
	}
	signed, err := s.hooks.TabletSettings.asOf(ctx, s.etcd, s.catalogue.Revision(), options...)
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "can't read the tablets' settings: %v", err)
	}
	return signed, nil
}
