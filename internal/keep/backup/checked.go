package backup

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// checkedName is a file with the digests of the versions that have been found whole in the backup, least recent first.
	checkedName = "checked"
	// DefaultReread is more than any backup holds, so that a run succeeds only if all of its snapshot can be restored.
	DefaultReread = 1 << 62
	// readBytes is what a read counts for beside its bytes.
	readBytes = 64 << 10
)

// readChecked gives none if one of their manifests is not found. The index may then be lost, and is waited for.
func (f folder) readChecked(ctx context.Context) (digests []title.Hash, err error) {
	data, _ := os.ReadFile(filepath.Join(f.dir, checkedName)) // What it lacks, or has wrong, is checked again.
	for ; len(data) >= len(title.Hash{}); data = data[len(title.Hash{}):] {
		digests = append(digests, title.Hash(data))
	}
	sizes, err := f.titles.Sizes(ctx, digests)
	if err == nil && len(digests) > 0 && !slices.Contains(sizes, blob.Absent) {
		return digests, nil
	}
	return nil, f.titles.Surveyed(ctx)
}

func (f folder) writeChecked(digests []title.Hash) error {
	var data []byte
	for _, digest := range digests {
		data = append(data, digest[:]...)
	}
	return durable.WriteFile(filepath.Join(f.dir, checkedName), data, 0o600)
}

// update copies what is new in a snapshot. It then checks and mends the versions that have gone longest without, until
// it has read as much again, and at least reread bytes. It counts those that it did not get to.
func (f folder) update(ctx context.Context, from source, snapshot originapi.Snapshot, reread int64) (lost *losses, unread int, err error) {
	checked, err := f.readChecked(ctx)
	if err != nil {
		return nil, 0, err
	}
	fresh := without(snapshot.Manifests, checked)
	waiting := without(checked, without(checked, snapshot.Manifests))
	job := newCopying(from, f.titles, f.blobs)
	err = job.copy(ctx, snapshot.Blobs, fresh)
	for enough := job.work.Load() + max(job.work.Load(), reread); err == nil && len(waiting) > 0 && job.work.Load() < enough; {
		next := waiting[:min(copiers, len(waiting))]
		err = job.copy(ctx, nil, next)
		waiting, fresh = waiting[len(next):], append(fresh, next...)
	}
	if err != nil {
		return nil, 0, err
	}
	whole := without(slices.Concat(waiting, fresh), slices.Collect(maps.Keys(job.lost.chunks)))
	return job.lost, len(waiting), f.writeChecked(whole)
}

func without(digests, others []title.Hash) []title.Hash {
	isOther := map[title.Hash]bool{}
	for _, digest := range others {
		isOther[digest] = true
	}
	return slices.DeleteFunc(slices.Clone(digests), func(digest title.Hash) bool { return isOther[digest] })
}
