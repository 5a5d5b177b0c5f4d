package fleet

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A purge is acknowledged once the access points that are up have it in force. Each reports its version of the list of what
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

// addListed passes on an access point's version at each change, and with each load, so that a new leader learns it too.
func (box *telemetry) addListed(s *stream, beat *fleetapi.Beat, isLoadDue bool) {
	if beat.List != nil {
		s.list = beat.List
	}
	if beat.List == nil && !isLoadDue {
		return
	}
	if box.Listed == nil {
		box.Listed = map[int32]*withheld.Version{}
	}
	box.Listed[s.ap] = s.list
}

// unconfirmed leaves out those that hold nothing for viewers: the new, the revoked, and the retired that are off.
func (t *term) unconfirmed(version withheld.Version) (found unconfirmed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	view := t.view()
	for i := range t.roster.members {
		ap, name := int32(i), t.roster.members[i].Name
		has, isHeard := t.listed[ap]
		if has != nil && has.Cluster == version.Cluster && !has.Less(version) {
			continue
		}
		member := t.leader.Member(ap)
		health := view.health(ap, member)
		isOff := health == fleetapi.HealthRetired && member.IsDown()
		if health == fleetapi.HealthNew && !isHeard || isOff || t.node.host.Guard.Revocations.Has(trust.Identity{Role: trust.RoleAP, Name: name}.Subject(), "") {
			continue
		}
		found.Names = append(found.Names, name)
		keepsNoList := isHeard && has == nil // It is of aa21c153.
		found.MayFollow = found.MayFollow || !keepsNoList && health != fleetapi.HealthDown && health != fleetapi.HealthAway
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

// awaitSites is origin.Host.AwaitSites. If no leader answers, no access point is known to have confirmed.
func (n *node) awaitSites(ctx context.Context, version withheld.Version) ([]string, error) {
	members := n.mirror.records().roster.members
	if len(members) == 0 {
		return nil, nil
	}
	var names []string
	for _, m := range members {
		if m.Address != "" && !m.Retired {
			names = append(names, m.Name)
		}
	}
	waiting, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	for {
		found, err := n.askUnconfirmed(waiting, version)
		if err == nil {
			names = found.Names
		}
		isLeaderOfLastRelease := wire.Status(err) == http.StatusNotFound
		if err == nil && !found.MayFollow || isLeaderOfLastRelease || !pause.For(waiting, confirmPoll) {
			return names, ctx.Err()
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
