package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A node answers some requests before it has caught up, and serves chunks while its disk is full or hangs, or it has no
// majority. So it holds the list as a device does, and also takes it from the other nodes, which needs none of those.

const (
	pathPeerList = "/peer/v1/withheld"
	// askPeerEvery is about how long a node whose mirror stands still serves a revoked caller, or a purged version.
	askPeerEvery = 500 * time.Millisecond
	// askPeerWait ends a call on a connection that has died, and lets a long run of changes pass.
	askPeerWait = 5 * time.Second
)

// ownList is a node's copy of the list of what is withheld. It outlasts each service.
type ownList struct {
	*withhold.Holder
	group peer.Group
	// source is the last service's list, once that has taken in this one.
	source atomic.Pointer[Withheld]
	// isReplaceable is closed once the files may be written. Damaged ones may be an operator's only copy.
	isReplaceable chan struct{}
	release       func()
}

// openOwnList puts the saved list in force at a guard.
func openOwnList(c *Config, group peer.Group, guard *wire.Guard) *ownList {
	l := &ownList{Holder: withhold.Open(withhold.Config{Dir: c.Dir, Bundle: c.Authority.Bundle, Log: c.Log}), group: group, isReplaceable: make(chan struct{})}
	l.release = sync.OnceFunc(func() { close(l.isReplaceable) })
	if !l.IsLost() {
		l.release()
	}
	guard.Revocations.Unknown.Store(l.IsLost())
	guard.Revocations.Also.Store(new(l.revokes))
	guard.Proof, guard.Cluster = l.proof, l.cluster
	return l
}

func (l *ownList) cluster() uint64 {
	if source := l.source.Load(); source != nil {
		return uint64(source.catalogue.Withheld.Version().Cluster)
	}
	return uint64(l.Cluster())
}

// revokes leaves the last word to the mirror, as far as that has come.
func (l *ownList) revokes(id trust.Identity) bool {
	source := l.source.Load()
	return l.Revokes(id) && (source == nil || l.RevokesAfter(id, source.catalogue.Withheld.Version()))
}

func (l *ownList) proof(id trust.Identity) [][]byte {
	if source := l.source.Load(); source != nil {
		return source.proof(id)
	}
	return l.EntryOf(id)
}

// run saves, and follows the other nodes, until ctx ends.
func (l *ownList) run(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		select {
		case <-l.isReplaceable:
			l.Run(ctx)
		case <-ctx.Done():
		}
	})
	keepAsking(ctx, l.group, func(ctx context.Context, node peer.Peer) {
		parts, err := peer.Call[originapi.Parts](ctx, l.group, node, pathPeerList, l.has())
		if err == nil {
			l.takeFromPeer(parts)
		}
	})
}

func (l *ownList) has() withheld.Version {
	if l.IsLost() {
		return withheld.Version{}
	}
	return l.Version()
}

func (l *ownList) takeFromPeer(parts originapi.Parts) {
	_ = l.Take(parts) // A peer may be a step ahead with the keys.
}

// forPeer gives what another node lacks.
func (l *ownList) forPeer(_ *http.Request, has withheld.Version) (originapi.Parts, error) {
	source, fork := l.source.Load(), l.Fork()
	switch {
	case fork != nil:
		return append(l.After(has), fork...), nil
	case source != nil && l.Latest().Less(source.Version()):
		return source.After(has), nil
	case l.IsLost():
		return nil, wire.Errorf(http.StatusServiceUnavailable, "the saved list of what is withheld is damaged")
	}
	return l.After(has), nil
}

// showVoters hands each voter the list as a device would, since they ask no node that only serves. It returns when ctx ends.
func (l *ownList) showVoters(ctx context.Context) {
	var shown sync.Map
	keepAsking(ctx, l.group, func(ctx context.Context, voter peer.Peer) {
		if _, isShown := shown.Load(voter); isShown {
			return
		}
		err := l.ShowBranches(ctx, func(ctx context.Context, parts originapi.Return) error {
			_, err := peer.Call[struct{}](ctx, l.group, voter, originapi.PathReturn, parts)
			return err
		})
		if err == nil {
			shown.Store(voter, true)
		}
	})
}

// keepAsking calls ask for each other node again and again, until ctx ends. No node waits for another.
func keepAsking(ctx context.Context, group peer.Group, ask func(context.Context, peer.Peer)) {
	var all sync.WaitGroup
	for _, node := range group.Others() {
		all.Go(func() {
			for running := true; running; running = pause.For(ctx, askPeerEvery) {
				asking, cancel := context.WithTimeout(ctx, askPeerWait)
				ask(asking, node)
				cancel()
			}
		})
	}
	all.Wait()
}

// awaitSavedList returns once the node has its saved list, or can do without. A voter that has yet to serve in the era of a
// restore can't: the operator has put that file there.
func (s *startup) awaitSavedList(ctx context.Context) error {
	defer s.listFault.Store(nil)
	for {
		select {
		case <-s.list.isReplaceable:
			return nil
		default:
		}
		damage := s.list.Reload()
		served, _ := readCommitted(filepath.Join(s.config.Dir, committedName)) // An earlier release left only this sign.
		if damage == nil || s.config.ServeOnly != "" || s.hasServedInEra() || s.catalogue.Era() <= served.Era {
			s.list.release()
			return nil
		}
		fault := fmt.Sprintf("stopped: a saved list may have what was withheld before a restore, and can't be used (%v). "+
			"Let this node's user read a whole copy, or to give that up, delete it", damage)
		if s.listFault.Swap(&fault) == nil {
			s.config.Log.Error(fault)
		}
		if !pause.For(ctx, settleWait) {
			return ctx.Err()
		}
	}
}

// eraName is that of an empty file, which has no bytes to be damaged, in a folder that has served in this era.
func (s *startup) eraName() string { return fmt.Sprint("era.", s.catalogue.Era()) }

func (s *startup) hasServedInEra() bool {
	return s.catalogue.Era() == 1 || durable.HasAny(s.config.Dir, s.eraName())
}

// noteEra follows inherit.
func (s *startup) noteEra() {
	if !s.hasServedInEra() {
		_ = s.sideFiles.write(filepath.Join(s.config.Dir, s.eraName()), nil) // Failing that, the committed versions show it.
	}
}

// inherit gives the catalogue what the node's own list and the keys' files have from before a restore, and then has that list
// follow the catalogue. A node that only serves leaves behind what a retired key signed, as devices do, since that may be a
// thief's. A voter's folder is new after a restore, and has such a list only by the operator's choice.
func (t returns) inherit(ctx context.Context, votes bool) error {
	ours, oldest := t.catalogue.Withheld.Version(), 0
	if !votes {
		oldest = t.authority.Bundle.Step().OldestAccepted()
	}
	lost := t.held.Before(ours.Era, oldest)
	var unordered []withheld.Entry
	if t.held.Version().Cluster != ours.Cluster {
		// The cluster may have been founded anew beside it, before the restore that the operator means to make.
		unordered = t.held.Before(withheld.Forever, oldest)
	}
	switch isForeign := t.held.Cluster().Differs(ours.Cluster); {
	case isForeign && !votes: // It has only been pointed at other voters.
		lost, unordered = nil, nil
	case isForeign:
		lost = slices.DeleteFunc(lost, func(e withheld.Entry) bool { return e.Kind != withheld.Credential })
	}
	if carried := t.authority.Carried(); carried != nil && carried.Version.Era < ours.Era {
		lost = append(lost, withhold.EntriesOf(carried)...)
	}
	err := errors.Join(t.catalogue.Withheld.Merge(ctx, t.authority, t.settings, lost), t.catalogue.Credentials.Reinstate(ctx, t.authority, unordered, true))
	if err != nil {
		return err
	}
	if votes { // At etcd's quota the node serves all the same.
		_ = t.catalogue.Library.DrawSecret(ctx)
		_ = t.catalogue.Withheld.SettleAgeLimit(ctx, t.settings, withheld.Entry{})
		_ = t.catalogue.Withheld.OpenIfDue(ctx)
	}
	t.held.Join(ours.Cluster)
	return t.hold()
}

// savesBeforeAnswering is true of a lone node, which has nobody to ask at its next start.
func (l *ownList) savesBeforeAnswering() bool { return len(l.group.All) == 1 }

// saveBeforeAnswer comes before each answer that may have ended a credential or a view, once the mirror has that change.
func (l *ownList) saveBeforeAnswer(ctx context.Context) error {
	if !l.savesBeforeAnswering() {
		return nil
	}
	err := errors.Join(l.source.Load().hold(), l.AwaitNoted(ctx))
	if err != nil {
		return fmt.Errorf("the change is in force, but a start on a full disk would not know of it: %w", err)
	}
	return nil
}
