package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// prune drops all but the newest few snapshots, and then the objects that no other names. It spares a snapshot with
// titles, blobs or changes that the latest has lost, and gives a note for each of those. Present is the origin's own.
func (f folder) prune(ctx context.Context, bundle *trust.Bundle, latest, present originapi.Snapshot, keep int) (notes []string, err error) {
	unlock, err := lockReaders(f.dir, os.O_WRONLY, syscall.LOCK_EX)
	defer unlock()
	if errors.Is(err, errBeingRead) {
		return []string{err.Error()}, nil
	} else if err != nil {
		return nil, err
	}
	names, err := kept(f.dir)
	if err != nil {
		return nil, err
	}
	readBlob := func(digest title.Hash) ([]byte, error) { return blob.ReadAll(f.blobs.Open(ctx, digest)) }
	writtenOff, err := catalogue.WrittenOffIn(latest.Records)
	if err != nil {
		return nil, err
	}
	writtenOff = slices.DeleteFunc(writtenOff, func(digest title.Hash) bool {
		_, err := readBlob(digest)
		return hasNoCopy(err)
	})
	wanted := roots{manifests: map[title.Hash]string{}}
	wanted.add(Latest, latest)
	var dropped []string
	keptEras := map[uint32]bool{latest.Era: true}
	for i, name := range names {
		snapshot, err := readSaved(f.dir, name, bundle)
		if err != nil {
			return nil, fmt.Errorf("%w: %s", err, deleteAdvice)
		}
		if i >= keep {
			lost, err := lostIn(snapshot, latest, without(writtenOff, wanted.blobs), readBlob)
			if err == nil && lost == "" && !keptEras[snapshot.Era] { // An era's later snapshots go on from its earlier ones.
				lost, err = leftBehindIn(snapshot, latest, readBlob)
			}
			if err != nil {
				return nil, err
			} else if lost == "" {
				dropped = append(dropped, name)
				continue
			}
			notes = append(notes, fmt.Sprintf("%s is kept until you delete it, since it holds %s, which the origin has lost", name, lost))
		}
		wanted.add(name, snapshot)
		keptEras[snapshot.Era] = true
	}
	wanted.add(Latest, present)
	err = f.dropSnapshots(dropped)
	if err != nil {
		return nil, err
	}
	for {
		err = f.sweepAllBut(ctx, wanted)
		if !errors.Is(err, blob.ErrStale) { // A copy that was to stay is damaged. The next round holds another.
			return notes, err
		}
	}
}

// makeRoom prunes by the snapshot that the backup has already, once it has read that whole. What has been copied of the
// origin's present one stays, since the origin may have lost it since.
func (f folder) makeRoom(ctx context.Context, client *originapi.Client, bundle *trust.Bundle, o Options) error {
	latest, err := readSaved(f.dir, Latest, bundle)
	if err != nil {
		return err
	}
	job := newCopying(o.reader(client).source(), f.titles, f.blobs)
	err = job.copy(ctx, latest.Blobs, latest.Manifests)
	if err != nil {
		return fmt.Errorf("the latest snapshot can't be made whole, so the older ones stay: %w", err)
	}
	if !job.lost.none() {
		return errors.New("the latest snapshot is not whole, so the older ones stay")
	}
	present, err := fetchSnapshot(ctx, client)
	if err != nil {
		return err
	}
	_, err = f.prune(ctx, bundle, latest, present.Snapshot, o.Keep) // The run's own pruning gives its notes.
	return err
}

// lostIn names what a snapshot holds that the latest has lost, or gives "".
func lostIn(snapshot, latest originapi.Snapshot, writtenOff []title.Hash, readBlob func(title.Hash) ([]byte, error)) (string, error) {
	lacking, err := lackingTitles(latest, snapshot, readBlob)
	switch {
	case err != nil:
		return "", err
	case len(lacking) > 0:
		return nameTitles(lacking), nil
	case len(without(writtenOff, snapshot.Blobs)) < len(writtenOff):
		return "viewing time, settings or entries of the audit log (roadside mend gives them back)", nil
	}
	return "", nil
}

// leftBehindIn is lostIn for the last snapshot of an era that has ended. The next may have begun on an earlier state.
func leftBehindIn(snapshot, latest originapi.Snapshot, readBlob func(title.Hash) ([]byte, error)) (string, error) {
	reached, err := catalogue.ExtentIn(snapshot.Records, snapshot.Era)
	if err != nil {
		return "", err
	}
	taken, err := catalogue.ExtentIn(latest.Records, snapshot.Era)
	if err != nil {
		return "", err
	}
	undone, err := catalogue.UndoneIn(latest.Records, snapshot.Records, readBlob)
	if err != nil || reached <= taken && !undone.Any() {
		return "", err
	}
	return "viewing time or other changes from after the state that was restored or salvaged", nil
}

const deleteAdvice = "delete that file, if you can do without it"

// dropSnapshots is durable, since no snapshot may outlast its objects.
func (f folder) dropSnapshots(names []string) error {
	for _, name := range names {
		err := os.Remove(filepath.Join(f.dir, name))
		if err != nil {
			return err
		}
	}
	return durable.SyncDir(filepath.Join(f.dir, keptDir))
}

// roots are the objects that some snapshots name.
type roots struct {
	// manifests has the first snapshot that names each.
	manifests map[title.Hash]string
	blobs     []title.Hash
}

func (r *roots) add(name string, snapshot originapi.Snapshot) {
	for _, digest := range snapshot.Manifests {
		r.manifests[digest] = cmp.Or(r.manifests[digest], name)
	}
	r.blobs = append(r.blobs, without(snapshot.Blobs, r.blobs)...)
}

func (f folder) sweepAllBut(ctx context.Context, wanted roots) error {
	holds := make(chan *blob.Hold, len(wanted.manifests)+1)
	defer func() {
		for len(holds) > 0 {
			(<-holds).Release()
		}
	}()
	group, holding := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	hold := func(store *blob.Disk, objects []title.Hash) error {
		held, err := store.Hold(holding, objects)
		if err == nil {
			holds <- held
		}
		return err
	}
	group.Go(func() error { return hold(f.blobs, wanted.blobs) })
	for digest, name := range wanted.manifests {
		group.Go(func() error {
			objects, err := f.objectsOf(holding, digest)
			if err != nil {
				return fmt.Errorf("%s names a manifest that can't be read (%w): %s", filepath.Join(f.dir, name), err, deleteAdvice)
			}
			return hold(f.titles, objects)
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}
	return errors.Join(sweep(ctx, f.titles), sweep(ctx, f.blobs))
}

// objectsOf gives a version's manifest and chunks. It gives none if the origin had lost the manifest before it was backed up.
func (f folder) objectsOf(ctx context.Context, digest title.Hash) ([]title.Hash, error) {
	err := f.titles.Surveyed(ctx)
	if err != nil {
		return nil, err
	}
	encoded, err := blob.ReadAll(f.titles.Open(ctx, digest))
	if errors.Is(err, blob.ErrNotFound) && !blob.MayPass(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return nil, err
	}
	objects := []title.Hash{digest}
	for _, track := range manifest.Tracks {
		objects = append(objects, title.Hashes(track.Chunks)...)
	}
	return objects, nil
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
