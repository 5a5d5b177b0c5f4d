package fleet

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout"
)

// A purge is acknowledged once the access points that are up have it in force, and on their disks. Each reports its version of the list of what
// is withheld, and the leader, who knows which are up, is asked until none of those is behind.

const (
	pathUnconfirmed = "/peer/v1/unconfirmed"
	// confirmWait outlasts the time in which an access point leaves a node that is cut off, or counts as down.
	confirmWait = 20 * time.Second
	confirmPoll = summaryEvery / 2
)

// unconfirmed names the access points that may lack a version of the list.
type unconfirmed struct {
	Names []string
	// MayFollow says that some of them are up, and worth waiting for.
	MayFollow bool
}

// listedLine is what a stream's beats have said of the saved list.
type listedLine struct {
	// known is nil for an access point that can save none.
	known *withheld.Version
	// claimed is a version that has yet to be found in the node's own history. One from before a rollback confirms nothing.
	claimed *withheld.Version
}

// hear reports whether known has changed.
func (l *listedLine) hear(host *origin.Host, beat *fleetapi.Beat) (isNews bool) {
	switch isNews = beat.List != nil; {
	case beat.ListRefused:
		l.known, l.claimed = nil, nil
	case isNews:
		l.known, l.claimed = cmp.Or(l.known, new(withheld.Version)), new(*beat.List)
		l.claimed.Epoch = beat.ListEpoch
	}
	if l.claimed != nil && host.Withheld().Covers(*l.claimed) {
		l.known, l.claimed, isNews = l.claimed, nil, true
	}
	return isNews
}

// addListed passes on an access point's version at each change, and with each load, so that a new leader learns it too.
func (box *telemetry) addListed(s *stream, host *origin.Host, beat *fleetapi.Beat, isLoadDue bool) {
	if !s.list.hear(host, beat) && !isLoadDue {
		return
	}
	if box.Listed == nil {
		box.Listed = map[int32]*withheld.Version{}
	}
	box.Listed[s.ap] = s.list.known
}

// unconfirmed leaves out those from which no tablet takes a chunk: the new and the revoked. A retired one that is silent may be serving.
func (t *term) unconfirmed(version withheld.Version) (found unconfirmed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	view := t.view()
	for i := range t.roster.members {
		ap, name := int32(i), t.roster.members[i].Name
		has, isHeard := t.listed[ap]
		if has != nil && has.Compare(version, nil).IsCovered() {
			continue
		}
		member := t.leader.Member(ap)
		health := view.health(ap, member)
		if health == fleetapi.HealthNew && !isHeard || t.node.host.Guard.Revocations.Has(trust.Identity{Role: trust.RoleAP, Name: name}.Subject(), "") {
			continue
		}
		found.Names = append(found.Names, name)
		savesNothing := isHeard && has == nil
		found.MayFollow = found.MayFollow || !savesNothing && (member.Health == rollout.Up || !member.IsDown())
	}
	return found
}

func (n *node) serveUnconfirmed(_ *http.Request, version withheld.Version) (unconfirmed, error) {
	t := n.leading()
	if t == nil {
		return unconfirmed{}, errNoLeader
	}
	return t.unconfirmed(version), nil
}

// awaitSites is origin.Host.AwaitSites. It fails if no leader has answered.
func (n *node) awaitSites(ctx context.Context, version withheld.Version) ([]string, error) {
	if len(n.mirror.records().roster.members) == 0 {
		return nil, nil
	}
	waiting, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	var names []string
	for doubt := errNoLeader; ; wire.Progress(ctx) {
		found, err := n.askUnconfirmed(waiting, version)
		if err == nil {
			names, doubt = found.Names, nil
		}
		if err == nil && !found.MayFollow || !pause.For(waiting, confirmPoll) {
			return names, cmp.Or(ctx.Err(), doubt)
		}
	}
}

func (n *node) askUnconfirmed(ctx context.Context, version withheld.Version) (found unconfirmed, err error) {
	if t := n.leading(); t != nil {
		return t.unconfirmed(version), nil
	}
	err = n.callLeader(ctx, pathUnconfirmed, version, &found)
	return found, err
}
