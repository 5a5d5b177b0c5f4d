package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// prune drops all but the newest few snapshots, and then the objects that no other names. It spares a snapshot with
// titles that the latest has lost, and gives a note for each of those.
func (f folder) prune(ctx context.Context, bundle *trust.Bundle, latest originapi.Snapshot, keep int) (notes []string, err error) {
	names, err := kept(f.dir)
	if err != nil {
		return nil, err
	}
	manifests, blobs := slices.Clone(latest.Manifests), slices.Clone(latest.Blobs)
	for i, name := range names {
		snapshot, err := ReadSnapshot(filepath.Join(f.dir, name), bundle)
		if err != nil {
			return nil, fmt.Errorf("%w: delete that file, if you can do without it", err)
		}
		lacking, err := lackingTitles(latest, snapshot)
		if err != nil {
			return nil, err
		}
		if i >= keep && len(lacking) == 0 {
			if err := os.Remove(filepath.Join(f.dir, name)); err != nil {
				return nil, err
			}
			continue
		}
		if i >= keep {
			notes = append(notes, fmt.Sprintf("%s is kept until you delete it, since it holds %s, which the origin has lost", name, nameTitles(lacking)))
		}
		manifests = append(manifests, without(snapshot.Manifests, manifests)...)
		blobs = append(blobs, without(snapshot.Blobs, blobs)...)
	}
	err = durable.SyncDir(filepath.Join(f.dir, keptDir)) // No snapshot may outlast its objects.
	if err != nil {
		return nil, err
	}
	err = f.hold(ctx, manifests, blobs)
	if err != nil {
		return nil, err
	}
	return notes, errors.Join(sweep(ctx, f.titles), sweep(ctx, f.blobs))
}

// hold keeps versions and blobs from being swept while the folder is open.
func (f folder) hold(ctx context.Context, manifests, blobs []title.Hash) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	group.Go(func() error {
		_, err := f.blobs.Hold(ctx, blobs)
		return err
	})
	for _, digest := range manifests {
		group.Go(func() error { return f.holdVersion(ctx, digest) })
	}
	return group.Wait()
}

func (f folder) holdVersion(ctx context.Context, digest title.Hash) error {
	err := f.titles.Surveyed(ctx)
	if err != nil {
		return err
	}
	encoded, err := blob.ReadAll(f.titles.Open(ctx, digest))
	if err != nil {
		return fmt.Errorf("a snapshot that is kept names the manifest %s: %w", digest, err)
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	objects := []title.Hash{digest}
	for _, track := range manifest.Tracks {
		objects = append(objects, title.Hashes(track.Chunks)...)
	}
	_, err = f.titles.Hold(ctx, objects)
	return err
}

func sweep(ctx context.Context, store *blob.Disk) error {
	for step, err := range store.Garbage(ctx, func(time.Time) bool { return false }) {
		if err == nil {
			_, err = step.Erase()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
