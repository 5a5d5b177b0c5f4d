package originapi

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// WholeBackup tells the origin that a backup has all of a snapshot.
type WholeBackup struct {
	// AgeSeconds have passed since the origin gave that snapshot. So the backup's machine needs no right clock.
	AgeSeconds float64 `json:"age_seconds"`
}

// NoteBackup tells the origin of a whole backup, whose snapshot it gave at some time.
func (c *Client) NoteBackup(ctx context.Context, taken time.Time) error {
	return c.Call(ctx, wire.JSON, http.MethodPost, PathBackup, WholeBackup{AgeSeconds: time.Since(taken).Seconds()}, nil)
}
