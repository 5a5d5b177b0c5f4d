package tablet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// A saved file, in the spool, is savedHeader, a savedSum, and a value in CBOR. The header
// ends with the format's version.
const (
	savedHeader = "RSTB\x00\x01"
	// mostSavedBytes is more than any manifest takes.
	mostSavedBytes = 256 << 20
	placementFile  = "placement"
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
	return durable.WriteFile(filepath.Join(t.cfg.Spool, name), slices.Concat([]byte(savedHeader), sum[:], body), 0o600)
}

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

// savePlacement syncs with the lock held, so that the tablet never works under a number that a power
// cut would take back. A city has a new placement only every few minutes.
func (t *Tablet) savePlacement() {
	err := t.save(placementFile, t.record)
	if err != nil {
		slog.Warn("a restart would forget the placement number", "error", err)
	}
}

func (t *Tablet) recallPlacement() {
	record := new(placement.Record)
	err := t.load(placementFile, record)
	if err == nil {
		err = fleetapi.VerifyRecord(t.cfg.Bundle, record)
	}
	switch {
	case err == nil:
		t.record = record
	case !errors.Is(err, fs.ErrNotExist):
		slog.Warn("the tablet will take the first signed placement that it meets", "error", err)
	}
}
