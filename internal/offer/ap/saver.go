package ap

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/holder"
)

const (
	// syncEvery is how long filled chunks gather before they share a sync, while more are coming.
	syncEvery = 2 * time.Second
	// diskRest is the pause after the disk has failed.
	diskRest = 500 * time.Millisecond

	noIndex = -1
)

// A saver makes the holder's state and the filled chunks last.
type saver struct {
	*core
	filler *filler
	health *diskHealth
	// review is holder.Review.Run. A test gives one that lasts.
	review func(*holder.Review)
}

// stateHead begins the store's state. The access point's index and the holder's state follow.
func (k *saver) stateHead() []byte { return []byte(k.cfg.Credential.Serial + "\n") }

// readState ignores what was saved under another credential, which may be another cluster's.
func (k *saver) readState() (index int32, saved []byte) {
	rest, ours := bytes.CutPrefix(k.store.State(), k.stateHead())
	if !ours || len(rest) < 4 {
		return noIndex, nil
	}
	return int32(binary.BigEndian.Uint32(rest)), rest[4:]
}

// restore makes the holder of what is on the disk. Without an index it has nothing to offer or record.
func (k *saver) restore(index int32, saved []byte) error {
	cfg := holder.Config{AP: index, Incarnation: k.store.Incarnation(), Capacity: k.cfg.Quota, HashOf: k.store.HashOf}
	cfg.Helps = func(ap int32) bool { return k.sources.Helps(k.now(), ap, k.outlook.Rate) }
	if index != noIndex {
		cfg.History = k.cfg.History
	}
	h, err := holder.New(cfg, saved, slices.Values(k.store.Copies()))
	if err == nil {
		k.holder = h
	}
	return err
}

// keep does the holder's work on the disk, and syncs filled chunks. Only it commits the store.
func (k *saver) keep(ctx context.Context) {
	k.saverDue.raise() // The first commit finds out whether the disk takes writes.
	failing := false
	for k.saverDue.waitAtMost(ctx, pause.Chore(syncEvery)) {
		err := k.commit()
		if k.store.Replaced() {
			k.log.Warn("an older copy has been written over the store; verifying every chunk")
			k.health.scrubDue.raise()
		}
		switch {
		case err != nil && !failing:
			k.log.Error("the disk takes no writes; stored copies are still served", "error", err)
		case err == nil && failing:
			k.log.Info("the disk takes writes again")
		}
		failing = err != nil
		if failing {
			k.metrics.failures.WithLabelValues("disk").Inc()
			pause.For(ctx, diskRest)
		}
	}
}

// lastCommit syncs what has been filled. A read-only disk has taken nothing that it could lose.
func (k *saver) lastCommit() error {
	err := k.commit()
	if disk.ReadOnly(err) {
		return nil
	}
	return err
}

func (k *saver) commit() error {
	k.mu.Lock()
	h, synced := k.holder, len(k.filler.unsynced)
	work, working := h.Work()
	k.collect(work.Delete)
	k.mu.Unlock()

	if work.Compare != nil {
		work.Compare.Run()
	}
	before := k.store.State()
	saving := work.Save != nil
	if saving {
		// This takes no second copy if Save has room to spare.
		k.store.SetState(slices.Insert(work.Save, 0, binary.BigEndian.AppendUint32(k.stateHead(), uint32(h.AP))...))
	}
	err := k.store.Commit()
	if err != nil && saving {
		k.store.SetState(before) // One that does not fit must not hold up deletions.
	}
	if work.Review != nil && (err == nil || !saving) {
		k.review(work.Review)
	}

	k.update(func() {
		if k.health.diskErr = err; !working && synced == 0 {
			return
		}
		if working {
			h.Done(err)
			close(k.saved)
			k.saved = make(chan struct{})
			k.saverDue.raise()
		}
		k.filler.unsynced = slices.DeleteFunc(k.filler.unsynced, k.filler.settleFill) // Before Done, it would outdate the review.
		k.holderChanged()
	})
	return err
}

// collect deletes copies, which touches no disk. A copy may have been relayed too, so the scheduler hears of it under
// the same lock, and admits no request for one that is gone.
func (k *saver) collect(ids []chunk.ID) {
	if len(ids) > 0 {
		k.offersChanged()
	}
	for _, id := range ids {
		k.store.Delete(id)
		k.recount(id)
	}
}

// takeIndex starts afresh under an index, with the copies that are on the disk.
func (k *saver) takeIndex(index int32) {
	k.update(func() {
		_ = k.restore(index, nil) // Only a saved state can be wrong.
		k.holderChanged()
	})
}
