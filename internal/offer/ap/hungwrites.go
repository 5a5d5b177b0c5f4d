package ap

import (
	"errors"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

var errWritesHang = errors.New("the disk ends no write; stored copies are still served")

// timedWrites is a folder whose writes and syncs are noted while they are under way, and the reads that a commit makes.
type timedWrites struct {
	disk.FS
	calls *diskcall.Timer
}

func (t timedWrites) Open(name string) (disk.File, error) {
	f, err := t.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return timedFile{f, t.calls, name}, nil
}

func (t timedWrites) Sync() error {
	defer t.calls.Begin()()
	return t.FS.Sync()
}

type timedFile struct {
	disk.File
	calls *diskcall.Timer
	name  string
}

func (f timedFile) ReadAt(p []byte, off int64) (int, error) {
	isIndex := f.name != store.DataName && f.name != store.TagsName
	isStamp := f.name == store.DataName && off == 0
	if isIndex || isStamp {
		defer f.calls.Begin()()
	}
	return f.File.ReadAt(p, off)
}

func (f timedFile) WriteAt(p []byte, off int64) (int, error) {
	defer f.calls.Begin()()
	return f.File.WriteAt(p, off)
}

func (f timedFile) Sync() error {
	defer f.calls.Begin()()
	return f.File.Sync()
}

// watchWrites gives the disk no new chunks while a write hangs. The caller holds the lock.
func (d *diskHealth) watchWrites() {
	hang := max(d.writes.Longest(), d.blobWrites.Longest()) >= hangLimit
	if hang == d.writesHang {
		return
	}
	if d.writesHang = hang; hang {
		d.log.Error("nothing is relayed or filled", "error", errWritesHang)
	} else {
		d.log.Info("the disk ends its writes again")
	}
	d.step()
}
