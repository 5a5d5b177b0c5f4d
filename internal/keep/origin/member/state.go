package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	crashName   = "crash.log"
	stateFormat = 1
	// crashLimit is how many starts in a row may fail, the last in a crash, before the disk is suspected.
	crashLimit = 4
)

// state is what a node remembers beside etcd's own files. See admit.Report for the fields they share.
type state struct {
	Name     string            `json:"name"`
	Nodes    []string          `json:"nodes"`
	Phase    admit.Phase       `json:"phase"`
	Founding admit.Founding    `json:"founding"`
	Mark     uint64            `json:"mark"`
	Seen     map[string]uint64 `json:"seen"`
	// Cluster is the ID in etcd's log, which differs for each founding.
	Cluster uint64 `json:"cluster"`
	// Applied is an entry that etcd's log has reached, and Checksum what its database held about then.
	Applied  uint64   `json:"applied"`
	Checksum checksum `json:"checksum"`
	// Starts counts the starts of etcd since it last reached a majority.
	Starts int `json:"starts"`
	admit.UsedTrust
}

// url gives the node's own among Nodes. A state that was lost has none until Open has filled it in.
func (s state) url() (url string, known bool) {
	for i, url := range s.Nodes {
		if peer.Name(i+1) == s.Name {
			return url, true
		}
	}
	return "", false
}

type stateFile struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"checksum"`
	State    json.RawMessage `json:"state"`
}

// folder is where a member keeps its files.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }
func (f folder) etcd() string            { return f.path(nodefile.Etcd) }
func (f folder) hasLog() bool            { return wal.Exist(datadir.ToWALDir(f.etcd())) }

func (f folder) restored() bool {
	_, err := os.Stat(f.path(nodefile.Staged))
	return err == nil
}

// recordCrashes has the runtime leave word if it ends this process, as it does when etcd panics in one
// of its goroutines. A kill or a power cut leaves none, and says nothing about the disk.
func (f folder) recordCrashes() error {
	file, err := durable.OpenFile(f.path(crashName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}

// crashed reports whether the last start of etcd ended in a crash.
func (f folder) crashed() bool {
	info, err := os.Stat(f.path(crashName))
	return err == nil && info.Size() > 0
}

// read gives the state as it is on disk. A damaged state is like a missing one: its mark of zero has
// the witnesses call the disk rolled back.
func (f folder) read() (state, error) {
	var s state
	var file stateFile
	data, err := os.ReadFile(f.path(nodefile.State))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	if json.Unmarshal(data, &file) == nil && crc32.ChecksumIEEE(file.State) == file.Checksum {
		if file.Format > stateFormat {
			return s, fmt.Errorf("%s has format %d, which is newer than this program's %d", f, file.Format, stateFormat)
		}
		if err := json.Unmarshal(file.State, &s); err != nil {
			return s, fmt.Errorf("%s: %w", f.path(nodefile.State), err)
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
	case s.Phase == admit.Voter && !f.hasLog():
		s.Phase = admit.Rejoining
	case s.Phase != admit.Rejoining && f.hasLog():
		s.Phase = admit.Voter
	}
	if s.Phase == admit.Voter && s.Founding == (admit.Founding{}) {
		s.Founding.Era = f.storedEra()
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
	return durable.WriteFile(f.path(nodefile.State), data, 0o600)
}

// discard removes etcd's files in one step, since a part of them would pass for a damaged whole.
func (f folder) discard() error {
	doomed := f.path("etcd.discarded")
	err := errors.Join(os.RemoveAll(doomed), os.Rename(f.etcd(), doomed))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(doomed)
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
