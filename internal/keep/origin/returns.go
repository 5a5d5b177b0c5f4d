package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Devices hand the origin the parts that it lacks. Those of an earlier era are what a restore has lost, and are merged.
// Any other shows a node that lags, or else a cluster that has been rolled back.

// errRolledBack stops a node for good.
var errRolledBack = errors.New("its cluster has been rolled back")

// returns takes them, and gives devices the parts that they lack.
type returns struct {
	*Withheld
	guard *wire.Guard
	gate  *wire.Gate
	// settings is nil with no mounted part.
	settings *catalogue.Settings
}

// inTurn does some work on signatures. A sound access point waits for no tablet, since its look-ups wait for it.
func (t returns) inTurn(r *http.Request, work func() error) error {
	if caller, _ := trust.Peer(r.TLS); caller.Role != trust.RoleAP || t.guard.Revocations.Revoked(caller) {
		err := t.gate.Enter(r.Context())
		if err != nil {
			return err
		}
		defer t.gate.Leave()
	}
	return work()
}

// give answers with what a device lacks.
func (t returns) give(r *http.Request, has withheld.Version) (parts originapi.Parts, err error) {
	err = t.inTurn(r, func() error {
		parts = t.After(has)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return parts, wire.Hold(r.Context(), int64(parts.Bytes()))
}

func (t returns) take(r *http.Request, in originapi.Return) (done struct{}, err error) {
	var parts []*withheld.Part
	err = t.inTurn(r, func() (err error) {
		parts, err = withhold.Verify(t.authority.Bundle, in.Parts)
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		return nil
	})
	if err != nil {
		return done, err
	}
	ours, ctx := t.catalogue.Withheld.Version(), Acting(r).Context()
	var lost []withheld.Entry
	var later originapi.Parts
	for _, part := range parts {
		switch {
		case part.To.Cluster != ours.Cluster:
			return done, wire.Errorf(http.StatusConflict, "%v", withheld.ErrOtherCluster)
		case part.To.Era < ours.Era:
			lost = append(lost, part.Entries...)
		case part.To.Era > ours.Era && t.checkOpen() != nil: // It opens nothing, and its status says which era to restore.
			return done, wire.Errorf(http.StatusConflict, "this origin was restored in era %d, which is before the list's", ours.Era)
		default:
			later = append(later, part.Signed)
		}
	}
	err = errors.Join(t.held.Hear(later), t.catalogue.Withheld.Merge(ctx, t.authority, t.settings, lost))
	if err != nil || in.Completes != ours.Era {
		return done, err
	}
	// One that enrolled again after the backup is refused until the merge, which it has just ended.
	site, err := t.guard.Caller(r, trust.RoleAP)
	if wire.CredentialRefused(err) { // Anybody may bring parts, and only a sound access point's word counts.
		return done, nil
	} else if err != nil {
		return done, err
	}
	return done, t.catalogue.Withheld.Complete(ctx, site)
}

// checkHistory fails if the origin has signed a list that the cluster has not reached, or one of another branch. The cluster has then lost changes that it
// acknowledged, and would give their revisions again. It reports false if it can't tell yet.
func (w *Withheld) checkHistory(ctx context.Context) (isSure bool, err error) {
	const way = "Stop every node, and salvage or restore the cluster"
	heard := w.held.Latest()
	if w.catalogue.Withheld.Compare(heard) == withheld.Ahead && w.catalogue.Sync(ctx) != nil {
		return false, nil //nolint:nilerr // A node with no majority may just be behind.
	}
	relation, ours := w.catalogue.Withheld.Compare(heard), w.catalogue.Withheld.Version()
	if relation == withheld.Forked {
		_ = w.held.Hear(w.sign(heard.Revision).parts) // The other nodes need both branches, to stop too.
	}
	switch {
	case relation == withheld.Forked, w.held.Compare(ours) == withheld.Forked && w.held.Fork() != nil:
		return true, fmt.Errorf("%w: the list of what is withheld has had changes that it now lacks, and has gone on to version %v without them. %s", errRolledBack, ours, way)
	case relation != withheld.Ahead:
		return true, nil
	case heard.Era > ours.Era:
		return true, fmt.Errorf("%w: the list of what is withheld has been at version %v, and is now at %v. Another origin has taken its place. "+
			"To replace that one, salvage or restore this one with --era %d", errRolledBack, heard, ours, heard.Era+1)
	}
	return true, fmt.Errorf("%w: the list of what is withheld has been at version %v, and is now at %v. %s", errRolledBack, heard, ours, way)
}

// reopen is the operator's word that the access points which a restored origin waits for are not coming.
func (w *Withheld) reopen(r *http.Request, _ struct{}) (originapi.Awaited, error) {
	return w.catalogue.Withheld.GiveUp(r.Context())
}
