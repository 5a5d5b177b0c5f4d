package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

// awaitSoundDisk reports whether the disk soon takes a new database, and gives it back. etcd opens one in a goroutine
// of its own, where a failure ends the process. It needs a folder with no etcd/.
func (m *Member) awaitSoundDisk(ctx context.Context) bool {
	for began := time.Now(); time.Since(began) < silenceWait; {
		err := m.folder.tryDatabase()
		if err == nil {
			return true
		}
		m.self.setProblem(fmt.Sprintf("can't catch up while its disk fails: %v", err))
		if !pause.For(ctx, beatEvery) {
			break
		}
	}
	return false
}

// tryDatabase writes and reads a page in the database's place, and leaves no etcd/.
func (f folder) tryDatabase() (err error) {
	defer func() { err = errors.Join(err, os.RemoveAll(f.etcd())) }()
	path, page := datadir.ToBackendFileName(f.etcd()), make([]byte, os.Getpagesize())
	err = durable.MakeDirUnsynced(filepath.Dir(path))
	if err != nil {
		return err
	}
	err = durable.WriteFile(path, page, 0o600)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(page, 0)
	return errors.Join(err, file.Close())
}
