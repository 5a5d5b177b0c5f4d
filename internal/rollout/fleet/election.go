package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
)

// The leader rewrites its claim at every pulse, and another node replaces a claim that has stood
// still for takeOverAfter. These times only decide how soon that happens. What keeps two leaders
// from both writing is that every write compares the claim.
//
// An etcd lease would do the same, but etcd renews every lease when it elects a leader of its own,
// which doubles the wait when one node was both.
const (
	pulseEvery    = 400 * time.Millisecond
	takeOverAfter = 3 * time.Second
	// claimWait is short, since a write that went to a dead etcd leader is never answered.
	claimWait = 500 * time.Millisecond
)

var (
	errDeposed = errors.New("another node has taken over")
	errCutOff  = errors.New("no majority takes this node's writes")
)

// claim is the value of keyLeader: a node's name, a space, and a word that is new for each term.
type claim string

func (c claim) node() string {
	name, _, _ := strings.Cut(string(c), " ")
	return name
}

func (c claim) holds() clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(keyLeader), "=", string(c))
}

// termEnd says when and why a node stopped leading, or failed to begin.
type termEnd struct {
	at    time.Time
	cause error
}

// campaign leads whenever this node is elected, until ctx ends.
func (n *node) campaign(ctx context.Context) {
	for !n.host.ServesOnly {
		mine := claim(n.host.Self.Name + " " + rand.Text())
		if !n.stand(ctx, mine) {
			return
		}
		err := n.serveTerm(ctx, mine)
		n.lastTerm.Store(&termEnd{at: time.Now(), cause: err})
		// Giving up the claim lets another node take over at once.
		n.tryWrite(context.WithoutCancel(ctx), mine.holds(), clientv3.OpDelete(keyLeader))
		if !pause.For(ctx, retryPause) {
			return
		}
		n.host.Log.Warn("no longer leading", "cause", err)
	}
}

// stand reports whether the claim was accepted before ctx ended.
func (n *node) stand(ctx context.Context, mine claim) bool {
	var pulse pulseWatch
	for ; ctx.Err() == nil; pause.For(ctx, stepEvery) {
		r := n.mirror.records()
		if r.claim == mine {
			return true
		}
		// A claim in this node's own name is left from before a restart.
		vacant := pulse.stillFor(r) >= takeOverAfter || r.claim == "" || r.claim.node() == mine.node()
		if vacant && n.unfit(ctx) == nil {
			n.tryWrite(ctx, clientv3.Compare(clientv3.ModRevision(keyLeader), "=", r.claimRevision), clientv3.OpPut(keyLeader, string(mine)))
		}
	}
	return false
}

// serveTerm leads, and keeps the claim alive, until either fails.
func (n *node) serveTerm(ctx context.Context, mine claim) error {
	var pulsing sync.WaitGroup
	defer pulsing.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	pulsing.Go(func() {
		var pulse pulseWatch
		for pause.For(ctx, pulseEvery) {
			switch r := n.mirror.records(); {
			case r.claim != mine:
				end(errDeposed)
			case pulse.stillFor(r) >= takeOverAfter && len(n.host.Peers) > 1:
				end(errCutOff)
			default:
				n.tryWrite(ctx, mine.holds(), clientv3.OpPut(keyLeader, string(mine)))
			}
		}
	})
	pulsing.Go(func() {
		for pause.For(ctx, takeOverAfter) {
			if err := n.unfit(ctx); err != nil {
				end(err)
			}
		}
	})
	err := n.lead(ctx, mine.holds())
	if blob.Lost(err) || n.host.Salvaged() && ctx.Err() == nil {
		return errors.Join(err, n.dropLostPlacements(ctx, mine.holds()))
	}
	return err
}

// unfit says why this node should leave the lead to another. While no node has the bucket, any may lead, and say so.
func (n *node) unfit(ctx context.Context) error {
	fault := n.host.Fault()
	ready := func(node originapi.Node) bool { return node.Problem == "" }
	if errors.Is(fault, origin.ErrNoBucket) && slices.ContainsFunc(n.host.Nodes(ctx), ready) {
		return fault
	}
	return nil
}

// tryWrite leaves it to the mirror to show whether the write happened.
func (n *node) tryWrite(ctx context.Context, condition clientv3.Cmp, op clientv3.Op) {
	ctx, cancel := context.WithTimeout(ctx, claimWait)
	defer cancel()
	if _, err := n.host.Etcd.Txn(ctx).If(condition).Then(op).Commit(); err != nil {
		n.host.Log.Debug("the claim to lead may not have been written", "error", err)
	}
}

// pulseWatch times how long the claim has not been rewritten, by this node's own clock.
type pulseWatch struct {
	revision int64
	since    time.Time
}

func (p *pulseWatch) stillFor(r *records) time.Duration {
	if r.claimRevision != p.revision || p.since.IsZero() {
		p.revision, p.since = r.claimRevision, time.Now()
	}
	return time.Since(p.since)
}
