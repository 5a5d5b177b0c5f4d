package tablet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
)

// A saved file, in the spool, is savedHeader, a savedSum, and a value in CBOR. The header
// ends with the format's version.
const (
	savedHeader = "RSTB\x00\x01"
	// mostSavedBytes is more than any manifest takes.
	mostSavedBytes = 256 << 20
	// The placement's record is kept twice, since nothing else can tell the tablet how far it had come.
	placementFile, placementTwin = "placement", "placement.twin"
)

// savedSum covers the name too, so that one view's file can't pass for another's.
func savedSum(name string, body []byte) title.Hash {
	return title.Sum(slices.Concat([]byte(name), body))
}

// save replaces a file in the spool, if there is one, so that a power cut leaves the old or the new.
func (t *Tablet) save(name string, value any) error {
	if t.cfg.Spool == "" {
		return nil
	}
	body, err := wire.CBOR.Marshal(value)
	if err != nil {
		return err
	}
	sum := savedSum(name, body)
	return t.write(filepath.Join(t.cfg.Spool, name), slices.Concat([]byte(savedHeader), sum[:], body), 0o600)
}

// insist tries a write again for as long as the disk is full and a chunk can be given up, since chunks can
// be fetched again. It takes the first try's outcome. The caller holds the lock.
func (t *Tablet) insist(err error, write func() error) error {
	for isFull(err) && t.giveUpChunk() {
		err = write()
	}
	return err
}

// leaveRoom frees the disk for the keys or the revocations, which their own packages write.
func (t *Tablet) leaveRoom() {
	_ = t.tryRoom() // The write that follows reports its own failure.
}

func (t *Tablet) tryRoom() error {
	const name, enough = "room", 1 << 20 // some ten thousand revocations, twice
	if t.cfg.Spool == "" {
		return nil
	}
	try := func() error { return t.save(name, make([]byte, enough)) }
	err := t.saveOverChunks(try)
	_ = os.Remove(t.inSpool(name))
	return err
}

// saveOverChunks is insist for a caller that doesn't hold the lock. Playing goes on during the first try.
func (t *Tablet) saveOverChunks(write func() error) error {
	err := write()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.insist(err, write)
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (t *Tablet) load(name string, value any) error {
	path := filepath.Join(t.cfg.Spool, name)
	b, err := durable.ReadFile(path, mostSavedBytes)
	if err != nil {
		return err
	}
	const hashBytes = len(title.Hash{})
	b, known := bytes.CutPrefix(b, []byte(savedHeader))
	if !known || len(b) < hashBytes || title.Hash(b) != savedSum(name, b[hashBytes:]) {
		return fmt.Errorf("%s is damaged, or from a later release", path)
	}
	return wire.CBOR.Unmarshal(b[hashBytes:], value)
}

// savePlacement syncs with the lock held, and reports whether the tablet may work under the record: a
// restart must not take its number back. A city has a new placement only every few minutes.
func (t *Tablet) savePlacement(record *placement.Record) bool {
	save := func() error { return errors.Join(t.save(placementFile, record), t.save(placementTwin, record)) }
	err := t.insist(save(), save)
	if err != nil && t.unsaved != record.Number {
		t.unsaved = record.Number
		slog.Warn("the tablet takes no copies under a new placement until it can save the number", "number", record.Number, "error", err)
	}
	return err == nil
}

// recallPlacement takes the newer of the sound records, and mends the other file.
func (t *Tablet) recallPlacement() {
	var numbers []placement.Number
	for _, name := range []string{placementFile, placementTwin} {
		record := new(placement.Record)
		err := t.load(name, record)
		if err == nil {
			err = fleetapi.VerifyRecord(t.cfg.Bundle, record)
		}
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				slog.Warn("a saved placement number is of no use", "error", err)
			}
			continue
		}
		numbers = append(numbers, record.Number)
		if t.number().Less(record.Number) {
			t.record = record
		}
	}
	if len(numbers) == 1 || len(numbers) == 2 && numbers[0] != numbers[1] {
		t.savePlacement(t.record)
	}
}
