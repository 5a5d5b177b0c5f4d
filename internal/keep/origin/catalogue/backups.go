package catalogue

import (
	"context"
	"time"
)

const lastBackupName = "last"

// Backups has the time of the last whole backup. No backup holds that, so a restored origin has had none.
type Backups struct {
	mirror *mirror
	taken  *table[int64] // in seconds since 1970
}

func newBackups(m *mirror) *Backups {
	return &Backups{mirror: m, taken: mirrored[int64](m, "backup", nil)}
}

// Last gives when the snapshot of the newest whole backup was taken, if there has been one.
func (b *Backups) Last() (taken time.Time, exists bool) {
	b.mirror.mu.RLock()
	defer b.mirror.mu.RUnlock()
	row, exists := b.taken.rows[lastBackupName]
	return time.Unix(row.value, 0), exists
}

// Note records a whole backup. A slow one does not replace a newer, unless the clocks have gone back since that.
func (b *Backups) Note(ctx context.Context, taken, now time.Time) error {
	if last, _ := b.Last(); last.After(taken) && !last.After(now) {
		return nil
	}
	return b.mirror.write(ctx, nil, b.taken.put(lastBackupName, taken.Unix()))
}
