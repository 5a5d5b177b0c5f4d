package tablet

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// The placement's record is kept twice, since nothing else can tell the tablet how far it had come.
	placementFile = "placement"
	placementTwin = placementFile + spool.TwinSuffix
	// saveWait is how long the answers that bring a record wait for the disk. Without it they would lose their placed copies.
	saveWait = 500 * time.Millisecond
)

// A placementRecord has the record of the placement that the tablet works under.
type placementRecord struct {
	engine *engine
	// The engine's lock guards these. saving is nil unless a newer record is being saved.
	record *placement.Record
	saving *recordSave
	// cluster is the record's, or 0 if that is not known yet. Numbers of two clusters have no order.
	cluster withheld.Cluster
	// unsaved is the last number that could not be saved, so that the log says so once. It belongs to the save under way.
	unsaved placement.Number
}

// savedRecord is the content of the record's files.
type savedRecord struct {
	placement.Record
	Cluster withheld.Cluster `cbor:",omitzero"`
}

// followCluster forgets the record of a cluster that the tablet has left. The caller holds the lock.
func (k *placementRecord) followCluster() {
	ours := k.engine.withheld.List.Cluster()
	if k.cluster.Differs(ours) {
		k.record = nil
	}
	k.cluster = cmp.Or(ours, k.cluster)
}

// number is the placement that the tablet works under. It takes placed copies under no other.
func (k *placementRecord) number() placement.Number {
	if k.record == nil {
		return placement.Number{}
	}
	return k.record.Number
}

func (k *placementRecord) worksUnder(n placement.Number) bool { return !n.IsZero() && n == k.number() }

// A recordSave writes one placement's record, without the engine's lock. Only one is under way at a time.
type recordSave struct {
	began time.Time
	done  chan struct{}
}

// follow moves the tablet to a newer placement of its own cluster once the record is saved, since a restart must not take its number
// back. If the disk is slow, that is after the call. The caller doesn't hold the lock.
func (k *placementRecord) follow(from *radio, record *placement.Record) {
	save := k.beginToFollow(from, record)
	if save == nil {
		return
	}
	select {
	case <-save.done:
	case <-time.After(saveWait - time.Since(save.began)):
	}
}

// beginToFollow gives the save that is under way, or nil if the record is of no use.
func (k *placementRecord) beginToFollow(from *radio, record *placement.Record) *recordSave {
	eng := k.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if record == nil || !from.isKnown.Load() { // The welcome brings it too.
		return nil
	}
	k.followCluster()
	cluster := cmp.Or(from.Cluster(), k.cluster)
	if cluster.Differs(eng.withheld.List.Cluster()) || !k.number().Less(record.Number) {
		return nil
	}
	if k.saving != nil { // If it is for another record, the next answer brings this one again.
		return k.saving
	}
	err := fleetapi.VerifyRecord(eng.cfg.Bundle, record)
	if err != nil {
		slog.Warn("an access point sent a placement record that is forged, or signed by a retired key", "error", err)
		return nil
	}
	save := &recordSave{began: time.Now(), done: make(chan struct{})}
	k.saving = save
	eng.spawn(func() {
		defer close(save.done)
		saved := k.save(savedRecord{*record, cluster})

		eng.mu.Lock()
		defer eng.mu.Unlock()
		k.saving = nil
		if saved && fleetapi.VerifyRecord(eng.cfg.Bundle, record) == nil { // Its key may have been retired meanwhile.
			k.record, k.cluster = record, cluster
			k.followCluster()
			eng.lookAgain()
		}
	})
	return save
}

func (k *placementRecord) save(record savedRecord) (saved bool) {
	err := k.engine.spool.KeepTwins(placementFile, record)
	if err != nil && k.unsaved != record.Number {
		k.unsaved = record.Number
		slog.Warn("the tablet takes no copies under a new placement until it can save the number", "number", record.Number, "error", err)
	}
	return err == nil
}

// recall takes the newer of the sound records of the tablet's cluster, and mends the other file.
func (k *placementRecord) recall() {
	ours := k.engine.withheld.List.Cluster()
	var found []savedRecord
	for _, name := range []string{placementFile, placementTwin} {
		var saved savedRecord
		err := k.engine.spool.AwaitLoad(name, &saved)
		if err == nil {
			err = fleetapi.VerifyRecord(k.engine.cfg.Bundle, &saved.Record)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("a saved placement number is of no use", "error", err)
		}
		if err != nil || saved.Cluster.Differs(ours) {
			continue
		}
		found = append(found, saved)
		if k.number().Less(saved.Number) {
			k.record, k.cluster = &saved.Record, cmp.Or(saved.Cluster, ours)
		}
	}
	isStale := func(saved savedRecord) bool { return saved.Number != k.number() || saved.Cluster != k.cluster }
	if k.record != nil && (len(found) == 1 || slices.ContainsFunc(found, isStale)) {
		k.save(savedRecord{*k.record, k.cluster})
	}
}
