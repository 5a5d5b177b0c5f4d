package tablet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// A saved file, in the spool, is savedHeader, a savedSum, and a value in CBOR. The header
// ends with the format's version.
const (
	savedHeader = "RSTB\x00\x01"
	// mostSavedBytes is more than any manifest takes.
	mostSavedBytes = 256 << 20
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

// saveOverChunks tries a write again for as long as the disk is full and a chunk can be given up, since chunks can
// be fetched again. The caller doesn't hold the lock, and nor does the write.
func (t *Tablet) saveOverChunks(write func() error) error {
	makeWay := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.giveUpChunk()
	}
	err := write()
	for isFull(err) && makeWay() {
		err = write()
	}
	return err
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
