// Package backup copies an origin's titles, blobs and metadata to a folder, and out of it again.
//
// The folder has two stores and the snapshots, and drops nothing unless it is told to. A snapshot is written
// after its objects, so an interrupted backup leaves the previous one whole, and the next run copies only what
// is new or has been damaged.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// Snapshot is one that was saved or chosen, with what its user should be told of the backup's others.
type Snapshot struct {
	originapi.Snapshot
	// Name is its file within the backup.
	Name  string
	Notes []string
	// Written is the time of that file, and LastEra the highest era that the backup knows to have begun. Only Choose sets them.
	Written time.Time
	LastEra uint32
}

// Answer is what an origin gives a backup.
type Answer struct {
	originapi.Snapshot
	// Unsaved says why the snapshot may lack the latest viewing time, if it may.
	Unsaved string `cbor:",omitempty"`
	// asked is when the backup asked for it.
	asked time.Time
	// unread counts the versions that the backup had, and has not checked again.
	unread int
}

// folder is an open backup.
type folder struct {
	dir           string
	lock          *fileutil.LockedFile
	titles, blobs *blob.Disk
}

func open(dir string) (f folder, err error) {
	f.dir = dir
	err = checkNotNodes(dir)
	if err != nil {
		return f, err
	}
	f.lock, err = fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return f, fmt.Errorf("lock the backup in %s: %w", dir, err)
	}
	f.titles, err = blob.OpenPatient(filepath.Join(dir, "titles"), filepath.Join(dir, "index"))
	if err != nil {
		return f, errors.Join(err, f.lock.Close())
	}
	f.blobs, err = blob.OpenPatient(filepath.Join(dir, "blobs"), "")
	if err != nil {
		return f, errors.Join(err, f.titles.Close(), f.lock.Close())
	}
	return f, nil
}

func (f folder) Close() error { return errors.Join(f.titles.Close(), f.blobs.Close(), f.lock.Close()) }

// Options say what a run does with what the backup already holds.
type Options struct {
	// Reread is the least that it checks of that, in bytes. It checks as much as it copies, if that is more.
	Reread int64
	// Keep, unless it is 0, is how many snapshots it leaves.
	Keep int
	// Patience, unless it is 0, replaces the time for which it waits for a chunk that the origin can't read.
	Patience time.Duration
	// Name, unless it is empty, replaces the machine's name and the path as what the origin calls the folder.
	Name string
}

// nameOf tells apart the folders of two machines, which the service gives one path.
func (o Options) nameOf(dir string) (string, error) {
	if o.Name != "" {
		return o.Name, nil
	}
	host, hostErr := os.Hostname()
	path, err := filepath.Abs(dir)
	return host + ":" + path, errors.Join(hostErr, err)
}

// Save is Options.Save with DefaultReread, and keeps every snapshot.
func Save(ctx context.Context, client *originapi.Client, bundle *trust.Bundle, dir string) (Snapshot, error) {
	return Options{Reread: DefaultReread}.Save(ctx, client, bundle, dir)
}

// Save brings the backup in dir up to date with a running origin, and fetches again what it finds damaged.
// With ErrIncomplete, it has saved all that the origin still has, and dropped nothing.
func (o Options) Save(ctx context.Context, client *originapi.Client, bundle *trust.Bundle, dir string) (Snapshot, error) {
	saved := Snapshot{Name: Latest}
	err := durable.MakeDir(dir)
	if err != nil {
		return saved, err
	}
	o.Name, err = o.nameOf(dir)
	if err != nil {
		return saved, err
	}
	to, err := open(dir)
	if err != nil {
		return saved, err
	}
	defer to.Close()
	saved, err = o.saveTo(ctx, client, bundle, to)
	if o.Keep == 0 || !wire.DiskFull(err) {
		return saved, err
	}
	roomErr := to.makeRoom(ctx, client, bundle, o)
	if roomErr != nil {
		return saved, fmt.Errorf("%w, and no room can be made: %w", err, roomErr)
	}
	return o.saveTo(ctx, client, bundle, to)
}

func (o Options) saveTo(ctx context.Context, client *originapi.Client, bundle *trust.Bundle, to folder) (Snapshot, error) {
	saved, dir := Snapshot{Name: Latest}, to.dir
	err := keepLatest(dir, bundle) // An earlier release kept none.
	if err != nil {
		return saved, err
	}
	name, earlier, err := newest(dir, bundle)
	if err != nil {
		return saved, err
	}
	answer, lost, err := to.fill(ctx, client, o, func(snapshot originapi.Snapshot) error {
		err := CheckFollows(earlier, snapshot)
		if err != nil {
			return fmt.Errorf("%s is the backup of another origin, and is left as it was: %w. Restore from it, or back up to a new folder", dir, err)
		}
		_ = client.WatchBackup(ctx, o.Name) // A run that ends whole says if the origin can't be told.
		return nil
	})
	if err != nil {
		return saved, err
	}
	saved.Snapshot = answer.Snapshot
	if answer.Unsaved != "" {
		saved.Notes = []string{"this backup may lack the last minutes' viewing time, which no leader could save: " + answer.Unsaved}
	}
	if answer.unread > 0 {
		saved.Notes = append(saved.Notes, fmt.Sprintf("%d of the versions were found whole by earlier runs, and wait for their turn to be read again", answer.unread))
	}
	lacking, err := lackingTitles(saved.Snapshot, earlier, nil)
	if err != nil {
		return saved, err
	}
	if len(lacking) > 0 {
		saved.Notes = append(saved.Notes, fullerNote(name, lacking))
	}
	err = WriteSnapshot(filepath.Join(dir, Latest), bundle, saved.Snapshot)
	if err != nil {
		return saved, err
	}
	err = keepLatest(dir, bundle)
	if err != nil {
		return saved, err
	}
	if !lost.none() {
		return saved, lost.err(saved.Snapshot)
	}
	err = client.NoteBackup(ctx, o.Name, answer.asked)
	if err != nil {
		saved.Notes = append(saved.Notes, "the backup is whole, but the origin could not be told so, and may alert that its last is old: "+err.Error())
	}
	if o.Keep == 0 {
		return saved, nil
	}
	notes, err := to.prune(ctx, bundle, saved.Snapshot, saved.Snapshot, o.Keep)
	if err != nil {
		return saved, fmt.Errorf("all is backed up, but older snapshots' objects can't be dropped: %w", err)
	}
	saved.Notes = append(saved.Notes, notes...)
	return saved, nil
}

func (o Options) reader(client *originapi.Client) *originReader {
	return &originReader{client: client, patience: cmp.Or(o.Patience, defaultPatience), refused: map[title.Hash]bool{}}
}

// fill copies the objects of an origin's snapshot. It takes a newer one if some have been purged meanwhile.
func (f folder) fill(ctx context.Context, client *originapi.Client, o Options, accept func(originapi.Snapshot) error) (Answer, *losses, error) {
	reader := o.reader(client)
	from := reader.source()
	var copied Answer
	var lost *losses
	for {
		answer, err := fetchSnapshot(ctx, client)
		if err == nil {
			err = accept(answer.Snapshot)
		}
		if err != nil || lost != nil && lost.allIn(answer.Snapshot) {
			return copied, lost, err
		}
		copied = answer
		lost, copied.unread, err = f.update(ctx, from, answer.Snapshot, o.Reread)
		if droppedSince(ctx, client, err) {
			lost = nil
			continue
		}
		if err != nil || lost.none() {
			return copied, lost, err
		}
		lost.refusal = reader.refusal()
		if reader.areManyRefused() && len(lost.chunks) == len(answer.Manifests) {
			return copied, lost, fmt.Errorf("no title could be copied whole, so the latest snapshot stays: %w", reader.cause)
		}
	}
}

// droppedSince reports whether a copy failed at something that the origin no longer keeps. While a node is away,
// the others can't say that a purged object is gone.
func droppedSince(ctx context.Context, client *originapi.Client, copyErr error) bool {
	failed, ok := errors.AsType[rootError](copyErr)
	if !ok || wire.Status(copyErr) != http.StatusServiceUnavailable {
		return false
	}
	now, err := fetchSnapshot(ctx, client)
	return err == nil && !slices.Contains(now.Manifests, failed.root) && !slices.Contains(now.Blobs, failed.root)
}

func fetchSnapshot(ctx context.Context, client *originapi.Client) (snapshot Answer, err error) {
	const wait = time.Minute // A node lists all of etcd's keys before it can show progress.
	snapshot.asked = time.Now()
	answer, err := client.Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathBackup, Wait: wait})
	if err != nil {
		return snapshot, err
	}
	err = wire.CBOR.Decode(answer, mostSnapshotBytes, &snapshot)
	return snapshot, err
}

// Choose reads the snapshot that a restore is to take: the named file of the backup, or with no name the latest.
func Choose(dir, name string, bundle *trust.Bundle) (chosen Snapshot, err error) {
	chosen.Name = cmp.Or(name, Latest)
	chosen.Snapshot, err = readSaved(dir, chosen.Name, bundle)
	if name == "" && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged)) {
		whole, _, _ := newest(dir, bundle) // It is only advice.
		if whole != "" {
			return chosen, fmt.Errorf("%w: to have the newest that is whole, restore with --snapshot %s", err, whole)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return chosen, fmt.Errorf("%s holds no finished backup: it has no %s", dir, Latest)
		}
	}
	if err != nil {
		return chosen, err
	}
	info, err := os.Stat(filepath.Join(dir, chosen.Name))
	if err != nil {
		return chosen, err
	}
	chosen.Written, chosen.LastEra = info.ModTime(), max(chosen.Era, restoredNote(dir).Read())
	return chosen, chosen.compareWithOthers(dir, bundle)
}

// Unpack checks and copies the objects of a backup's snapshot into two stores. It returns the snapshot, less the
// blobs that are lost. It does so with ErrIncomplete too.
func Unpack(ctx context.Context, dir string, snapshot originapi.Snapshot, titles, blobs blob.Store) (originapi.Snapshot, error) {
	// Nothing is written, so the backup may be read-only.
	savedTitles, err := blob.ReadDisk(filepath.Join(dir, "titles"))
	if err != nil {
		return snapshot, err
	}
	defer savedTitles.Close()
	savedBlobs, err := blob.ReadDisk(filepath.Join(dir, "blobs"))
	if err != nil {
		return snapshot, err
	}
	defer savedBlobs.Close()
	from := sourceOf(savedTitles, savedBlobs)
	var unread atomic.Pointer[error]
	from.lacks = func(err error) bool {
		if blob.MayPass(err) {
			unread.Store(&err)
		}
		return blob.Lost(err)
	}
	job := newCopying(from, titles, blobs)
	err = job.copy(ctx, snapshot.Blobs, snapshot.Manifests)
	if err != nil {
		return snapshot, err
	}
	err = job.lost.err(snapshot)
	if cause := unread.Load(); cause != nil {
		err = fmt.Errorf("%w\nSome only could not be read, which may pass (%w). If it does, run the same restore again before you start the origin", err, *cause)
	}
	return catalogue.WithoutBlobs(snapshot, job.lost.blobs), err
}

func sourceOf(titles, blobs blob.Store) source {
	return source{
		chunk: func(ctx context.Context, c title.Chunk) ([]byte, error) {
			return blob.ReadAll(titles.Open(ctx, c.Hash))
		},
		manifest: func(ctx context.Context, hash title.Hash) ([]byte, error) {
			return blob.ReadAll(titles.Open(ctx, hash))
		},
		blob: func(ctx context.Context, hash title.Hash) ([]byte, error) {
			return blob.ReadAll(blobs.Open(ctx, hash))
		},
	}
}

// CheckBlobs gives a snapshot's blobs of which a store has no good copy. It fails if a file that
// can't be read may have one: a cluster that didn't name that would sweep it, once it could.
func CheckBlobs(ctx context.Context, snapshot originapi.Snapshot, blobs blob.Store) ([]title.Hash, error) {
	var lost []title.Hash
	for _, digest := range snapshot.Blobs {
		_, err := blob.ReadAll(blobs.Open(ctx, digest))
		if blob.MayPass(err) {
			return nil, fmt.Errorf("the fleet's blob %s: %w. Make that file readable, or to give up what is in it, move it away", digest, err)
		} else if blob.Lost(err) {
			lost = append(lost, digest)
		} else if err != nil {
			return nil, err
		}
	}
	return lost, nil
}
