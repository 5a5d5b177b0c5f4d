package publish

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/publish/cut"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// An encoding is work whose bytes differ from run to run. Done twice, it would turn a resumed release into a
// republish of every title in it. So the catalogue remembers its source, and no machine does it again.
type encoding struct {
	// source is a digest of all that the result depends on.
	source title.Hash
	// make fills a folder, which appears only when it is complete, and read reads the package from that.
	make func(ctx context.Context, dir string) error
	read func(ctx context.Context, dir string) (*Package, error)
}

// cutting gives the encoding of a video file.
func (p Publisher) cutting(item Item) (*encoding, error) {
	f, err := os.Open(item.Source)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(f, strings.NewReader(fmt.Sprintf("%q %q", item.Name, cut.Recipe)))); err != nil {
		return nil, err
	}
	return &encoding{
		source: title.Hash(sum.Sum(nil)),
		make: func(ctx context.Context, dir string) error {
			return cut.Video(ctx, item.Source, dir, p.Progress.begin(item.Name, Cutting, -1))
		},
		read: func(ctx context.Context, dir string) (*Package, error) {
			return ReadHLS(ctx, item.Name, dir, p.Progress)
		},
	}, nil
}

var (
	errNotAtOrigin = errors.New("the origin lacks some of what was encoded before")
	errWorkInUse   = errors.New("another process is encoding it in the same folder")
)

func (e *encoding) send(ctx context.Context, a attempt) (Result, error) {
	dir := filepath.Join(a.Work, e.source.String())
	unlock, err := lock(dir + ".lock")
	if errors.Is(err, errWorkInUse) && !pause.For(ctx, askEvery) {
		return Result{}, ctx.Err()
	}
	if err != nil {
		return Result{}, err
	}
	defer unlock()
	result, err := a.sendEarlier(ctx, e.source)
	if errors.Is(err, errNotAtOrigin) {
		result, err = a.sendFresh(ctx, e, dir)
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
	if entry.State == originapi.Unknown || entry.Source != source {
		return Result{}, errNotAtOrigin
	}
	m, err := a.Origin.Manifest(ctx, entry.Manifest)
	if wire.Status(err) == http.StatusNotFound {
		return Result{}, errNotAtOrigin
	}
	if err != nil {
		return Result{}, err
	}
	shares := defaultShares(m.Playlist(m.Entry))
	for i, t := range m.Tracks {
		if share, listed := shares[t.Playlist]; listed {
			m.Tracks[i].Share = min(1, share)
		}
	}
	return a.send(ctx, &Package{Manifest: m, read: func(int, int, []byte) error { return errNotAtOrigin }}, source)
}

func (a attempt) sendFresh(ctx context.Context, e *encoding, dir string) (Result, error) {
	_, err := os.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = e.make(ctx, dir)
	}
	if err != nil {
		return Result{}, sourceError{err}
	}
	pkg, err := e.read(ctx, dir)
	if err != nil && ctx.Err() == nil {
		err = errors.Join(err, os.RemoveAll(dir)) // so that the next run encodes afresh
	}
	if err != nil {
		return Result{}, sourceError{err}
	}
	return a.send(ctx, pkg, e.source)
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
