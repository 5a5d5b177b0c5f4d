package tablet

import (
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/placement"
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
	// unsaved is the last number that could not be saved, so that the log says so once. It belongs to the save under way.
	unsaved placement.Number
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

// follow moves the tablet to a newer placement once the record is saved, since a restart must not take its number
// back. If the disk is slow, that is after the call. The caller doesn't hold the lock.
func (k *placementRecord) follow(record *placement.Record) {
	save := k.beginToFollow(record)
	if save == nil {
		return
	}
	select {
	case <-save.done:
	case <-time.After(saveWait - time.Since(save.began)):
	}
}

// beginToFollow gives the save that is under way, or nil if the record is of no use.
func (k *placementRecord) beginToFollow(record *placement.Record) *recordSave {
	eng := k.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if record == nil || !k.number().Less(record.Number) {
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
		saved := k.save(record)

		eng.mu.Lock()
		defer eng.mu.Unlock()
		k.saving = nil
		if saved && fleetapi.VerifyRecord(eng.cfg.Bundle, record) == nil { // Its key may have been retired meanwhile.
			k.record = record
			eng.lookAgain()
		}
	})
	return save
}

func (k *placementRecord) save(record *placement.Record) (saved bool) {
	err := k.engine.spool.KeepTwins(placementFile, record)
	if err != nil && k.unsaved != record.Number {
		k.unsaved = record.Number
		slog.Warn("the tablet takes no copies under a new placement until it can save the number", "number", record.Number, "error", err)
	}
	return err == nil
}

// recall takes the newer of the sound records, and mends the other file.
func (k *placementRecord) recall() {
	var numbers []placement.Number
	for _, name := range []string{placementFile, placementTwin} {
		record := new(placement.Record)
		err := k.engine.spool.AwaitLoad(name, record)
		if err == nil {
			err = fleetapi.VerifyRecord(k.engine.cfg.Bundle, record)
		}
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				slog.Warn("a saved placement number is of no use", "error", err)
			}
			continue
		}
		numbers = append(numbers, record.Number)
		if k.number().Less(record.Number) {
			k.record = record
		}
	}
	if len(numbers) == 1 || len(numbers) == 2 && numbers[0] != numbers[1] {
		k.save(k.record)
	}
}
