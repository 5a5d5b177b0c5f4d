package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"velmora.example/roadside.git/internal/durable"
)

const (
	stateName   = "member.json"
	stateFormat = 1
	// crashLimit is how many starts in a row may fail before the disk is suspected.
	crashLimit = 4
)

// state is what a node remembers beside etcd's own files. See report for the fields they share.
type state struct {
	Name  string            `json:"name"`
	Nodes []string          `json:"nodes"`
	Phase phase             `json:"phase"`
	Mark  uint64            `json:"mark"`
	Seen  map[string]uint64 `json:"seen"`
	// Applied is an entry that etcd's log has reached, and Checksum what its database held about then.
	Applied  uint64   `json:"applied"`
	Checksum checksum `json:"checksum"`
	// Starts counts the starts of etcd since it last reached a majority.
	Starts int `json:"starts"`
}

type stateFile struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"checksum"`
	State    json.RawMessage `json:"state"`
}

// folder is where a member keeps its files.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }
func (f folder) etcd() string            { return f.path("etcd") }
func (f folder) hasLog() bool            { return wal.Exist(datadir.ToWALDir(f.etcd())) }

// read gives the state as it is on disk. A damaged state is like a missing one: its mark of zero has
// the witnesses call the disk rolled back.
func (f folder) read() (state, error) {
	var s state
	var file stateFile
	data, err := os.ReadFile(f.path(stateName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	if json.Unmarshal(data, &file) == nil && crc32.ChecksumIEEE(file.State) == file.Checksum {
		if file.Format > stateFormat {
			return s, fmt.Errorf("%s has format %d, which is newer than this program's %d", f, file.Format, stateFormat)
		}
		if err := json.Unmarshal(file.State, &s); err != nil {
			return s, fmt.Errorf("%s: %w", f.path(stateName), err)
		}
	}
	return s, nil
}

// load reads the state, and puts right its phase by what else is in the folder.
func (f folder) load() (state, error) {
	s, err := f.read()
	if err != nil {
		return s, err
	}
	if s.Seen == nil {
		s.Seen = map[string]uint64{}
	}
	switch {
	case s.Phase == voter && !f.hasLog():
		s.Phase = rejoining
	case s.Phase != rejoining && f.hasLog():
		s.Phase = voter
	}
	return s, nil
}

func (f folder) save(s state) error {
	inner, err := json.Marshal(s)
	if err != nil {
		return err
	}
	data, err := json.Marshal(stateFile{Format: stateFormat, Checksum: crc32.ChecksumIEEE(inner), State: inner})
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path(stateName), data, 0o600)
}

// setAside moves etcd's files out of the way, and keeps them until the next time.
func (f folder) setAside() error {
	aside := f.path("etcd.replaced")
	if f.hasLog() {
		if err := errors.Join(os.RemoveAll(aside), os.Rename(f.etcd(), aside)); err != nil {
			return err
		}
	}
	return os.RemoveAll(f.etcd())
}
