package originapi

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// PathBackups answers a GET with each WatchedBackup, and takes a POST of the BackupFolder that a run has begun on.
	PathBackups = "/v1/backups"
	// PathForgetBackup takes a POST of a BackupFolder.
	PathForgetBackup = "/v1/backups/forget"
)

// A BackupFolder is one place that backups go to.
type BackupFolder struct {
	// Folder names it, as in keeper:/mnt/backup.
	Folder string `json:"folder" wire:"required"`
}

// WholeBackup tells the origin that a backup has all of a snapshot.
type WholeBackup struct {
	// AgeSeconds have passed since the origin gave that snapshot. So the backup's machine needs no right clock.
	AgeSeconds float64 `json:"age_seconds"`
	// Folder is as in BackupFolder. A backup without one counts only while no folder is watched.
	Folder string `json:"folder,omitempty"`
}

// A WatchedBackup is a folder whose age the origin follows.
type WatchedBackup struct {
	Folder string `json:"folder"`
	// Taken is when the snapshot of its last whole run was. It is absent until one has ended whole.
	Taken time.Time `json:"taken,omitzero"`
}

// WatchBackup has the origin follow a folder's age, even if no run there ever ends whole.
func (c *Client) WatchBackup(ctx context.Context, folder string) error {
	return c.Call(ctx, wire.JSON, http.MethodPost, PathBackups, BackupFolder{folder}, nil)
}

// NoteBackup tells the origin of a whole backup in a folder, whose snapshot it gave at some time.
func (c *Client) NoteBackup(ctx context.Context, folder string, taken time.Time) error {
	return c.Call(ctx, wire.JSON, http.MethodPost, PathBackup, WholeBackup{AgeSeconds: time.Since(taken).Seconds(), Folder: folder}, nil)
}

// Backups lists the folders that are watched.
func (c *Client) Backups(ctx context.Context) (watched []WatchedBackup, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathBackups, nil, &watched)
	return watched, err
}

// ForgetBackup ends the watch on a folder, until its next run.
func (c *Client) ForgetBackup(ctx context.Context, folder string) error {
	return c.Command(ctx, PathForgetBackup, BackupFolder{folder}, nil)
}
