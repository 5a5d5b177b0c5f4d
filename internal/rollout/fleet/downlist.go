package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
)

// downListWait is the longest that a change to the list may keep the status waiting.
const downListWait = 500 * time.Millisecond

// downList keeps in etcd which access points are down, so that a new leader doesn't show them as up. It only informs
// operators, so a write that fails ends no term, and is made good at the next change.
type downList struct {
	term *term

	mu    pause.Lock
	tried []int32
}

// recall tells the leader what the last one saved. Call it before the term's chores begin.
func (d *downList) recall() error {
	ctx, cancel := context.WithTimeout(d.term.ctx, etcdWait)
	defer cancel()
	host := d.term.node.host
	answer, err := host.Etcd.Get(ctx, keyDown)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	if len(answer.Kvs) == 0 {
		return nil
	}
	err = fleetapi.Unpack(answer.Kvs[0].Value, &d.tried)
	if err != nil {
		host.Log.Warn("the list of access points that were down is damaged, so they show as reconnecting at first", "error", err)
		return nil
	}
	d.term.leader.RecallDown(d.tried)
	return nil
}

// save is a chore, and also comes before any answer. So no later leader takes back a loss that was shown.
func (d *downList) save() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.term.mu.Lock()
	down := d.term.leader.Down()
	d.term.mu.Unlock()
	if slices.Equal(down, d.tried) {
		return
	}
	d.tried = down
	err := d.write(down)
	if err != nil && d.term.ctx.Err() == nil {
		d.term.node.host.Log.Warn("the list of access points that are down was not saved", "error", err)
	}
}

func (d *downList) write(down []int32) error {
	packed, err := fleetapi.Pack(down)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(d.term.ctx, downListWait)
	defer cancel()
	_, err = d.term.node.host.Etcd.Txn(ctx).If(d.term.fence).Then(clientv3.OpPut(keyDown, string(packed))).Commit()
	return err
}
