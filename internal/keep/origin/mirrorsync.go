package origin

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
)

// mirrorSync brings the catalogue's mirror up to date, as far as a caller needs. Some of that works with no majority.
type mirrorSync struct {
	catalogue *catalogue.Catalogue
	confirmed *atomic.Pointer[time.Time]
	gates     *gates
	member    *member.Member
}

// CatchUp implements Services.
func (m *mirrorSync) CatchUp(ctx context.Context) error { return m.catalogue.Sync(ctx) }

// SyncCatalogue implements Services.
func (m *mirrorSync) SyncCatalogue(ctx context.Context) error {
	if m.syncAlone(ctx, m.catalogue.Library.KeyOf(originapi.ListName)) {
		return nil
	}
	return m.catalogue.Sync(ctx)
}

// syncAlone reports whether a node with no majority has brought the keys under some prefixes up to date.
func (m *mirrorSync) syncAlone(ctx context.Context, prefixes ...string) bool {
	return m.member != nil && m.member.Current(ctx, prefixes...) && m.catalogue.SyncHere(ctx) == nil
}

// syncOwnWrites waits until the mirror has all that this node has written or read. Its own etcd has applied
// that, so a majority that is lost just after a commit doesn't lose the caller its answer.
func (m *mirrorSync) syncOwnWrites(ctx context.Context) error {
	if m.member != nil && m.catalogue.SyncHere(ctx) == nil {
		return nil
	}
	return m.catalogue.Sync(ctx)
}

func (m *mirrorSync) isConfirmed() bool {
	last := m.confirmed.Load()
	return last != nil && time.Since(*last) < confirmedFor
}

// confirmMirror returns nil if a title is current. It notes when all are, since asking etcd for each caller would cost as much as a look-up.
func (m *mirrorSync) confirmMirror(ctx context.Context, name string) error {
	began := time.Now()
	return m.gates.askEtcd(ctx, func(ctx context.Context) error {
		allAreCurrent := m.syncAlone(ctx, m.catalogue.Library.KeyOf(originapi.ListName))
		if !allAreCurrent {
			if m.syncAlone(ctx, m.catalogue.Library.KeyOf(name)) {
				return nil
			}
			err := m.catalogue.Sync(ctx)
			if err != nil {
				return err
			}
		}
		m.confirmed.Store(&began)
		return nil
	})
}

// NeverPublished implements Services.
func (m *mirrorSync) NeverPublished(ctx context.Context, names []string) ([]string, error) {
	wasPublished := func(name string) bool { return m.catalogue.Library.Title(name).Version > 0 }
	names = slices.DeleteFunc(slices.Clone(names), wasPublished)
	if len(names) == 0 || m.syncAlone(ctx, m.catalogue.Library.KeyOf(originapi.ListName)) {
		return slices.DeleteFunc(names, wasPublished), nil
	}
	err := m.catalogue.Sync(ctx)
	return slices.DeleteFunc(names, wasPublished), err
}
