package publish

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// An encoding is slow work whose bytes differ from one build of ffmpeg to another. So the catalogue remembers its
// source, and no machine does it again unless the origin has lost a chunk.
type encoding struct {
	// source is a digest of all that the result depends on.
	source title.Hash
	// files has seen those that source was taken of.
	files *witness
	// make fills a folder, and read reads the package from that.
	make func(ctx context.Context, dir string) error
	read func(ctx context.Context, dir string) (*Package, error)
}

// videoFiles names a video's files, the one that was given first, and shows each to the witness.
func (p Publisher) videoFiles(ctx context.Context, video string, files *witness) ([]string, error) {
	if err := files.look(video); err != nil {
		return nil, err
	}
	parts, err := cut.Parts(ctx, video, p.Cut)
	for i := 0; err == nil && i < len(parts); i++ {
		err = files.look(parts[i])
	}
	return append([]string{video}, parts...), err
}

// sumOf hashes files one after the other, and then the terms.
func sumOf(paths []string, terms string) (title.Hash, error) {
	sum := sha256.New()
	for i, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return title.Hash{}, err
		}
		size, err := io.Copy(sum, f)
		if err := errors.Join(err, f.Close()); err != nil {
			return title.Hash{}, err
		}
		if i > 0 {
			fmt.Fprintf(sum, "%d\n", size)
		}
	}
	fmt.Fprint(sum, terms)
	return title.Hash(sum.Sum(nil)), nil
}

// cuts are the encodings of a video file. That to MPEG-TS is only for mending a title that an earlier release cut.
type cuts struct{ toMP4, toTS *encoding }

func (p Publisher) cutsOf(ctx context.Context, item Item, files *witness) (cuts, error) {
	paths, err := p.videoFiles(ctx, item.Source, files)
	if err != nil {
		return cuts{}, files.explain(err)
	}
	source, err := sumOf(paths, fmt.Sprintf("%q %q", item.Name, cut.Recipe)+p.Cut.Pauses)
	if err := files.explain(err); err != nil {
		return cuts{}, err
	}
	cutTo := func(format container.Format, source title.Hash) *encoding {
		return &encoding{
			files:  files,
			source: source,
			make: func(ctx context.Context, dir string) error {
				return cut.Video(ctx, item.Source, dir, format, p.Cut, p.Progress.begin(item.Name, Cutting, -1))
			},
			read: func(ctx context.Context, dir string) (*Package, error) {
				return ReadHLS(ctx, item.Name, dir, p.Progress)
			},
		}
	}
	return cuts{cutTo(container.MP4, title.Sum(append(source[:], "mp4"...))), cutTo(container.TS, source)}, nil
}

func (c cuts) has(source title.Hash) bool { return source == c.toMP4.source || source == c.toTS.source }

func (c cuts) send(ctx context.Context, a attempt) (Result, error) {
	if c.has(a.entry.Source) && a.current != nil && !a.NewVersion {
		if top := a.current.Playlist(a.current.Entry); top != nil {
			a.missingLabel = cut.MissingLabel(ctx, a.item.Source, string(top.Text))
		}
	}
	if a.entry.Source == c.toTS.source && !a.NewVersion {
		return c.toTS.send(ctx, a)
	}
	return c.toMP4.send(ctx, a)
}

var (
	errNotAtOrigin = errors.New("the origin lacks some of what was published before")
	errWorkInUse   = errors.New("another process is encoding it in the same folder")
	errCutDiffers  = errors.New("the origin lacks a chunk of it, and encoding it again gave other bytes, as another build of ffmpeg or of roadside does. " +
		"Publish it with the builds that did so before, or give --new-version to replace all of its chunks")
)

func (e *encoding) send(ctx context.Context, a attempt) (Result, error) {
	dir := filepath.Join(a.Work, e.source.String()+"-checked")
	unlock, err := lockOrPause(ctx, dir+".lock")
	if err != nil {
		return Result{}, err
	}
	defer unlock()
	result, err := a.sendEarlier(ctx, e.source)
	if errors.Is(err, errNotAtOrigin) {
		result, err = a.sendFresh(ctx, e, dir)
	}
	if errors.Is(err, errCutDiffers) { // The right build must not find this cut.
		return result, errors.Join(err, os.RemoveAll(dir))
	}
	if err != nil {
		return result, err
	}
	if err := os.RemoveAll(dir); err != nil {
		slog.Warn("the title is published, but its cut could not be tidied away", "title", a.item.Name, "error", err)
	}
	return result, nil
}

// sendEarlier publishes the title's current chunks again, if they were made from the same source.
func (a attempt) sendEarlier(ctx context.Context, source title.Hash) (Result, error) {
	entry, err := a.Origin.Title(ctx, a.item.Name) // Whoever had the lock before may just have finished.
	if err != nil {
		return Result{}, err
	}
	isAskedAnew := a.NewVersion && !a.isJustDone(entry)
	if entry.Source != source || isAskedAnew {
		return Result{}, errNotAtOrigin
	}
	m, err := a.manifestOf(ctx, entry)
	if isUnread(err) {
		return Result{}, errNotAtOrigin
	}
	if m == nil {
		return Result{}, cmp.Or(err, errNotAtOrigin)
	}
	return a.send(ctx, &Package{Manifest: m, read: func(int, int, []byte) error { return errNotAtOrigin }}, source)
}

// checkLabels is for a title whose cut, by an earlier release, lacks a label. A command that mends it or changes its terms
// must keep that cut. One that does neither can only be meant to bring it up to date, and would not.
func (a attempt) checkLabels(ctx context.Context, draft *title.Manifest) error {
	if a.missingLabel == "" {
		return nil
	}
	advice := "an earlier release cut it without " + a.missingLabel + ": give --new-version to cut it again"
	if _, err := a.foundDone(draft); err == nil && a.entry.State == originapi.Live {
		missing, err := a.Origin.Missing(ctx, objectsOf(a.entry, a.current))
		if err != nil {
			return err
		}
		if len(missing) == 0 {
			return sourceError{errors.New("it is at the origin as it was, but " + advice)}
		}
	}
	slog.Warn(advice, "title", a.item.Name)
	return nil
}

// isJustDone reports whether another publisher has done what this command asks, since it began.
func (a attempt) isJustDone(entry originapi.Title) bool {
	return entry.Stamp == a.stamp && (a.overtaken || entry.Changes != a.entry.Changes)
}

func (a attempt) sendFresh(ctx context.Context, e *encoding, dir string) (Result, error) {
	if a.NewVersion && !a.overtaken { // What an earlier command has left may be another build's.
		if err := os.RemoveAll(dir); err != nil {
			return Result{}, err
		}
	}
	pkg, err := e.keptOrMade(ctx, dir)
	if err != nil {
		return Result{}, sourceError{err}
	}
	isRecut := a.entry.Source == e.source && a.current != nil
	if isRecut && !a.NewVersion {
		pkg = pkg.mending(*a.current)
	}
	return a.send(ctx, pkg, e.source)
}

// mending gives a title as it was published, with p as the source of the chunks that the origin lacks. The others may differ.
func (p *Package) mending(published title.Manifest) *Package {
	places := map[title.Hash]place{}
	for track, t := range p.Manifest.Tracks {
		for index, c := range t.Chunks {
			places[c.Hash] = place{c, track, index}
		}
	}
	published.Tracks = slices.Clone(published.Tracks)
	read := func(track, index int, into []byte) error {
		at, found := places[published.Tracks[track].Chunks[index].Hash]
		if !found {
			return errCutDiffers
		}
		return p.read(at.track, at.index, into)
	}
	return &Package{Manifest: &published, Warnings: p.Warnings, files: p.files, read: read}
}

// keptOrMade reads what an earlier run has left in the folder. If that is missing or damaged, it encodes afresh.
func (e *encoding) keptOrMade(ctx context.Context, dir string) (*Package, error) {
	if _, err := os.Stat(dir); err == nil {
		pkg, err := e.read(ctx, dir)
		if err == nil || ctx.Err() != nil {
			return pkg, err
		}
	}
	if err := e.makeOfSource(ctx, dir); err != nil {
		return nil, err
	}
	pkg, err := e.read(ctx, dir)
	if err != nil && ctx.Err() == nil {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return pkg, err
}

// makeOfSource makes the folder, which any later run trusts. It appears only when it is complete, synced, and known to be
// made of the very bytes that name it.
func (e *encoding) makeOfSource(ctx context.Context, dir string) error {
	unchecked := dir + ".unchecked"
	defer os.RemoveAll(unchecked)
	if err := errors.Join(os.RemoveAll(unchecked), os.RemoveAll(dir)); err != nil {
		return err
	}
	if err := e.files.explain(e.make(ctx, unchecked)); err != nil {
		return err
	}
	if err := durable.SyncTree(unchecked); err != nil {
		return err
	}
	return os.Rename(unchecked, dir)
}

// lockOrPause is lock for a caller that tries again at once.
func lockOrPause(ctx context.Context, path string) (unlock func(), err error) {
	unlock, err = lock(path)
	if errors.Is(err, errWorkInUse) && !pause.For(ctx, askEvery) {
		return nil, ctx.Err()
	}
	return unlock, err
}

// lock takes a lock whose file is there only while it is held, or fails with errWorkInUse.
func lock(path string) (unlock func(), err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file := flock.New(path)
	locked, err := file.TryLock()
	if err != nil {
		return nil, err
	}
	held, heldErr := file.Stat()
	named, namedErr := os.Stat(path)
	if !locked || heldErr != nil || namedErr != nil || !os.SameFile(held, named) { // The last holder removed it.
		return nil, errors.Join(errWorkInUse, file.Close())
	}
	return func() {
		_ = os.Remove(path) // An empty file that stays does no harm.
		_ = file.Close()
	}, nil
}
