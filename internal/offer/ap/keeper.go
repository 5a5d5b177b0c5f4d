package ap

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// syncEvery is how long filled chunks gather before they share a sync, while more are coming.
	syncEvery = 2 * time.Second
	// diskRest is the pause after the disk has failed.
	diskRest = 500 * time.Millisecond

	noIndex = -1
)

// stateHead begins the store's state. The access point's index and the holder's state follow.
func (d *Daemon) stateHead() []byte { return []byte(d.cfg.Credential.Serial + "\n") }

// readState ignores what was saved under another credential, which may be another cluster's.
func (d *Daemon) readState() (index int32, saved []byte) {
	rest, ours := bytes.CutPrefix(d.store.State(), d.stateHead())
	if !ours || len(rest) < 4 {
		return noIndex, nil
	}
	return int32(binary.BigEndian.Uint32(rest)), rest[4:]
}

// restore makes the holder of what is on the disk. Without an index it has nothing to offer or record.
func (d *Daemon) restore(index int32, saved []byte) error {
	cfg := holder.Config{AP: index, Incarnation: d.store.Incarnation(), Capacity: d.cfg.Quota}
	if index != noIndex {
		cfg.History = d.cfg.History
	}
	h, err := holder.New(cfg, saved, slices.Values(d.store.Copies()))
	if err == nil {
		d.holder = h
	}
	return err
}

// keep does the holder's work on the disk, and syncs filled chunks. Only it commits the store.
func (d *Daemon) keep(ctx context.Context) {
	d.keeperDue.raise() // The first commit finds out whether the disk takes writes.
	failing := false
	for d.keeperDue.waitAtMost(ctx, syncEvery) {
		err := d.commit()
		if d.store.Replaced() {
			d.log.Warn("an older copy has been written over the store; verifying every chunk")
			d.scrubDue.raise()
		}
		switch {
		case err != nil && !failing:
			d.log.Error("the disk takes no writes; stored copies are still served", "error", err)
		case err == nil && failing:
			d.log.Info("the disk takes writes again")
		}
		failing = err != nil
		if failing {
			d.metrics.failures.WithLabelValues("disk").Inc()
			pause.For(ctx, diskRest)
		}
	}
}

// lastCommit syncs what has been filled. A read-only disk has taken nothing that it could lose.
func (d *Daemon) lastCommit() error {
	err := d.commit()
	if disk.ReadOnly(err) {
		return nil
	}
	return err
}

// diskFault says why the disk can't be given new chunks. One that is only full can, in freed space.
func (d *Daemon) diskFault() error {
	switch {
	case d.doubts.whole != nil:
		return d.doubts.whole
	case d.writesHang:
		return errWritesHang
	case wire.DiskFull(d.diskErr):
		return nil
	}
	return d.diskErr
}

func (d *Daemon) commit() error {
	d.mu.Lock()
	h, synced := d.holder, len(d.unsynced)
	work, working := h.Work()
	d.mu.Unlock()

	before := d.store.State()
	saving := work.Save != nil
	if saving {
		// This takes no second copy if Save has room to spare.
		d.store.SetState(slices.Insert(work.Save, 0, binary.BigEndian.AppendUint32(d.stateHead(), uint32(h.AP))...))
	}
	if len(work.Delete) > 0 {
		d.offersChanged()
	}
	for _, id := range work.Delete {
		d.store.Delete(id)
	}
	err := d.store.Commit()
	if err != nil && saving {
		d.store.SetState(before) // One that does not fit must not hold up deletions.
	}

	d.update(func() {
		if d.diskErr = err; !working && synced == 0 {
			return
		}
		d.unsynced = slices.DeleteFunc(d.unsynced, d.settleFill)
		if working {
			for _, id := range work.Delete {
				d.recount(id) // It may have been relayed too.
			}
			h.Done(err)
			close(d.saved)
			d.saved = make(chan struct{})
			d.keeperDue.raise()
		}
		d.holderChanged()
	})
	return err
}

// settleFill tells the holder what became of a written chunk, unless it still waits for a sync.
func (d *Daemon) settleFill(f holder.Fill) bool {
	switch d.store.Kind(f.ID) {
	case store.Written:
		return false
	case store.Copy:
		d.holder.Stored(f)
	case store.Absent, store.Spare:
		d.holder.Failed(d.now(), f)
		d.recount(f.ID)
	}
	return true
}

// holderChanged tells all who depend on the holder.
func (d *Daemon) holderChanged() {
	d.withdrawUnplaced()
	d.fillDue.raise()
	d.withAgent((*agent.Agent).Changed)
	d.offersChanged()
}

func (d *Daemon) offersChanged() {
	if d.cfg.OnOffers != nil {
		d.cfg.OnOffers()
	}
}
