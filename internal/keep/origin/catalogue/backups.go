package catalogue

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// lastBackupName is the row of backups that name no folder. A folder's is its name after folderPrefix.
	lastBackupName, folderPrefix = "last", "in/"
	// mostFolders bounds the metric's series.
	mostFolders = 256
)

// Backups has the time of the last whole backup in each folder. No backup holds that, so a restored origin has had none.
type Backups struct {
	mirror *mirror
	log    *AuditLog
	taken  *table[int64] // in seconds since 1970, or 0 before a run has ended whole
}

func newBackups(m *mirror, log *AuditLog) *Backups {
	return &Backups{mirror: m, log: log, taken: mirrored[int64](m, "backup", nil)}
}

func rowOfFolder(folder string) string {
	if folder == "" {
		return lastBackupName
	}
	return folderPrefix + folder
}

// Folders lists those that are watched, by name.
func (b *Backups) Folders() []originapi.WatchedBackup {
	b.mirror.mu.RLock()
	defer b.mirror.mu.RUnlock()
	folders := []originapi.WatchedBackup{}
	for _, name := range slices.Sorted(maps.Keys(b.taken.rows)) {
		if folder, isFolder := strings.CutPrefix(name, folderPrefix); isFolder {
			folders = append(folders, originapi.WatchedBackup{Folder: folder, Taken: b.takenIn(folder)})
		}
	}
	return folders
}

// takenIn needs the lock.
func (b *Backups) takenIn(folder string) (taken time.Time) {
	if seconds := b.taken.rows[rowOfFolder(folder)].value; seconds != 0 {
		taken = time.Unix(seconds, 0).UTC()
	}
	return taken
}

// Last gives when the snapshot of a folder's newest whole backup was taken, or the zero time.
func (b *Backups) Last(folder string) time.Time {
	b.mirror.mu.RLock()
	defer b.mirror.mu.RUnlock()
	return b.takenIn(folder)
}

// Watch adds a folder, unless it is known.
func (b *Backups) Watch(ctx context.Context, folder string) error {
	return b.put(ctx, folder, 0, func(time.Time) bool { return false })
}

// Note records a whole backup. A slow one does not replace a newer, unless the clocks have gone back since that.
func (b *Backups) Note(ctx context.Context, folder string, taken, now time.Time) error {
	return b.put(ctx, folder, taken.Unix(), func(last time.Time) bool { return !last.After(taken) || last.After(now) })
}

func (b *Backups) put(ctx context.Context, folder string, seconds int64, replaces func(last time.Time) bool) error {
	name := rowOfFolder(folder)
	return b.mirror.Update(ctx, func() error {
		b.mirror.mu.RLock()
		_, exists := b.taken.rows[name]
		last, rows, unchanged := b.takenIn(folder), len(b.taken.rows), b.taken.unchanged(name)
		b.mirror.mu.RUnlock()
		if exists && !replaces(last) {
			return nil
		}
		if !exists && rows >= mostFolders {
			return wire.Errorf(http.StatusConflict, "the origin watches %d backups already: give some up with roadside backups forget", rows)
		}
		return b.mirror.write(ctx, []clientv3.Cmp{unchanged}, b.taken.put(name, seconds))
	})
}

// Forget gives a folder up.
func (b *Backups) Forget(ctx context.Context, folder string) error {
	name := folderPrefix + folder
	return b.mirror.Update(ctx, func() error {
		b.mirror.mu.RLock()
		_, exists := b.taken.rows[name]
		unchanged := b.taken.unchanged(name)
		b.mirror.mu.RUnlock()
		if !exists {
			return wire.Errorf(http.StatusNotFound, "no backup named %.200q is watched: roadside backups lists them", folder)
		}
		step := Step{Last: true, Answer: struct{}{}}
		return b.mirror.writeStep(ctx, step, []clientv3.Cmp{unchanged}, b.taken.remove(name), b.log.logged(ctx, "forget-backup", folder))
	})
}
