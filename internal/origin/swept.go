package origin

import (
	"os"
	"path/filepath"
	"strconv"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/durable"
)

// The catalogue records that a node has swept, but a disk that is put back brings the purged objects back. So a
// store's folder has its own note of the last request for a sweep that was carried out on it.
const sweptName = "swept"

func (k *keeper) sweptPath() string { return filepath.Join(k.config.Dir, string(k.name), sweptName) }

// readSwept gives 0 if the note can't be read, which costs one sweep.
func (k *keeper) readSwept() int64 {
	note, _ := os.ReadFile(k.sweptPath())
	request, _ := strconv.ParseInt(string(note), 10, 64)
	return request
}

// sweepDue reports whether the catalogue, or this disk, lacks the latest request for a sweep.
func (k *keeper) sweepDue() (request int64, due bool) {
	if k.catalogue.KeepsStrays(k.name) {
		return 0, k.interrupted()
	}
	request, due = k.catalogue.SweepDue(k.name, k.group.Self.Name)
	return request, due || k.config.S3 == nil && request != 0 && request != k.swept
}

// noteSwept may fail, as on a full disk, and notes no sweep that has missed a pack. The next start then sweeps again.
func (k *keeper) noteSwept(request int64) {
	k.swept = request
	if disk, local := k.shelf.Store.(*blob.Disk); k.config.S3 != nil || local && disk.SkippedPacks() {
		return
	}
	if err := durable.WriteFile(k.sweptPath(), strconv.AppendInt(nil, request, 10), 0o600); err != nil {
		k.config.Log.Warn("can't note a sweep", "shelf", k.name, "error", err)
	}
}
