package ap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// retryEvery is the pause between tries of what the disk could not read. It is how long a copy
	// stays off offer after the disk is back.
	retryEvery = time.Second
	// lasting is how long reads must fail before anything is given up. A controller's reset takes
	// up to half of it, and a copy with a bad sector waits that long to be filled again.
	lasting = time.Minute
	// witnesses is how many random copies are read to tell a bad sector from a disk that has gone.
	// Were half of the copies bad, all of these would fail in one try of 256.
	witnesses = 8
)

// doubts are the copies that the disk has failed to read. They are kept, but not offered.
type doubts struct {
	// aside has the time since which each has failed while the rest of the disk could be read.
	aside map[chunk.ID]time.Time
	// whole is set, from wholeSince on, while no copy can be read.
	whole      error
	wholeSince time.Time
	// reported is set once that has lasted, and the holder tells the origin that every copy is missing.
	reported bool
	// calls has a lock of its own.
	calls diskcall.Timer
}

func (u *doubts) covers(id chunk.ID) bool {
	_, aside := u.aside[id]
	return aside || u.whole != nil
}

// without takes the doubtful copies out of an offer.
func (u *doubts) without(track chunk.TrackID, offer chunk.Set) chunk.Set {
	if u.whole != nil {
		return nil
	}
	for id := range u.aside {
		if id.Track == track {
			offer.Remove(id.Index)
		}
	}
	return offer
}

// setAside withdraws the offer of a copy that could not be read.
func (d *diskHealth) setAside(id chunk.ID, cause error) {
	d.metrics.failures.WithLabelValues("read").Inc()
	d.mu.Lock()
	defer d.mu.Unlock()
	_, aside := d.doubts.aside[id]
	blamesDisk := d.doubts.whole != nil && !errors.Is(cause, errAfterHang) // One bad sector is enough for a hang.
	if aside || blamesDisk || d.store.Kind(id) == store.Absent {
		return
	}
	if len(d.doubts.aside) == 0 {
		d.log.Warn("the disk failed to read a copy; trying again", "chunk", id, "error", cause)
		d.doubts.aside = map[chunk.ID]time.Time{}
	}
	d.doubts.aside[id] = time.Now()
	d.offersChanged()
}

func (d *diskHealth) retryReads(ctx context.Context) {
	for pause.For(ctx, pause.Chore(retryEvery)) {
		d.retryReadsAt(time.Now())
	}
}

// retryReadsAt offers again what the disk reads again, and gives up what has failed for too long.
func (d *diskHealth) retryReadsAt(now time.Time) {
	d.retrying.Lock()
	defer d.retrying.Unlock()
	if d.doubts.calls.Longest() >= hangLimit { // Other reads that work don't bring the disk back.
		return
	}
	d.mu.Lock()
	aside := slices.Collect(maps.Keys(d.doubts.aside))
	wasGone := d.doubts.whole != nil
	d.mu.Unlock()
	if len(aside) == 0 && !wasGone {
		return
	}
	err := d.askWitnesses(wasGone)
	// If it gives back what is written now, the copies are at fault, and each is judged by itself.
	if err != nil && d.timeRead(d.store.Probe) != nil {
		d.update(func() { d.diskGone(now, now, err) })
		return
	}
	if wasGone {
		d.update(func() { d.diskBack(now) })
	}
	for _, id := range aside {
		d.retry(now, id)
	}
}

func (d *diskHealth) verify(id chunk.ID) error {
	return d.timeRead(func() error { return d.store.Verify(id) })
}

// askWitnesses fails if the disk as a whole can't be read. One that was gone must read half of
// them, since the page cache answers for a few. A store too small to tell is quick to fill again,
// so there each copy is judged by itself.
func (d *diskHealth) askWitnesses(wasGone bool) (err error) {
	copies := d.store.Copies()
	if len(copies) < witnesses {
		return nil
	}
	needed := 1
	if wasGone {
		needed = witnesses / 2
	}
	rand.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	for _, id := range copies[:witnesses] {
		failure := d.verify(id)
		if errors.Is(failure, store.ErrUnreadable) {
			err = failure
			continue
		}
		if failure != nil {
			d.lost(id, failure)
		}
		needed--
		if needed == 0 {
			return nil
		}
	}
	return fmt.Errorf("the disk can't be read; its copies are kept, and offered again once it can: %w", err)
}

// diskGone deletes nothing however long it lasts, since a new copy could not be read either.
func (d *diskHealth) diskGone(since, now time.Time, cause error) {
	u := &d.doubts
	if u.whole == nil {
		d.log.Error("no copy is offered", "error", cause)
		u.wholeSince = since
		d.offersChanged()
	}
	u.whole = cause
	if !u.reported && now.Sub(u.wholeSince) >= lasting {
		u.reported = true
		d.holder.Lost(d.store.Copies()...)
		d.holderChanged()
	}
}

func (d *diskHealth) diskBack(now time.Time) {
	d.log.Info("the disk can be read again")
	u := &d.doubts
	for id := range u.aside {
		u.aside[id] = now
	}
	if u.reported {
		d.holder.Found(d.store.Copies()...)
		d.saverDue.raise()
	}
	u.whole = nil
	u.reported = false
	d.holderChanged()
}

func (d *diskHealth) retry(now time.Time, id chunk.ID) {
	err := d.verify(id)
	if errors.Is(err, store.ErrUnreadable) {
		d.mu.Lock()
		since := d.doubts.aside[id]
		d.mu.Unlock()
		// Each try that hangs takes all copies off offer, so there is only one.
		if now.Sub(since) < lasting && !errors.Is(err, errAfterHang) {
			return
		}
		err = fmt.Errorf("%w: it stays unreadable, while the rest of the disk can be read", store.ErrDamaged)
		d.withdrawDamaged(id, err)
		d.store.Delete(id)
	}
	if err != nil {
		d.lost(id, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.doubts.aside, id)
	d.offersChanged()
}

// openStore waits for a disk that can't read the index. If that lasts, it gives up the blocks that fail.
func openStore(fs disk.FS, quota int64, patience time.Duration, log *slog.Logger) (*store.Store, error) {
	giveUp := time.Now().Add(patience)
	for tries := 0; ; tries++ {
		s, err := store.Open(fs, quota)
		if !errors.Is(err, store.ErrUnreadable) {
			return s, err
		}
		if tries == 0 {
			log.Warn("waiting for the disk", "error", err)
		}
		if time.Now().After(giveUp) {
			break
		}
		time.Sleep(retryEvery)
	}
	err := store.MendIndex(fs)
	if err != nil {
		return nil, err
	}
	return store.Open(fs, quota)
}
