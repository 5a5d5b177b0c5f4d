package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/title"
)

const maxPlaylistBytes = 16 << 20

// ReadHLS reads, checks and hashes the HLS package at source: its top playlist, or a folder with
// exactly one. The playlist's folder is the package, and nothing outside it is ever read.
func ReadHLS(ctx context.Context, name, source string, progress Progress) (*Package, error) {
	info, err := os.Stat(source)
	if err != nil {
		return nil, err
	}
	dir, entry := folder(filepath.Dir(source)), filepath.Base(source)
	if info.IsDir() {
		dir = folder(source)
		if entry, err = dir.findEntry(); err != nil {
			return nil, err
		}
	}
	l, err := layOut(dir, entry)
	if err != nil {
		return nil, err
	}
	p := &Package{Manifest: l.manifest(name, entry), read: func(track, index int, into []byte) error {
		s := l.tracks[track].segments[index]
		return dir.readAt(s.path, s.offset, into)
	}}
	if err := p.Manifest.Validate(); err != nil {
		return nil, err
	}
	return p, p.hash(ctx, progress, func(track, index int, b []byte) error {
		if t := l.tracks[track]; !t.sideTrack {
			return checkSegment(t.segments[index], b)
		}
		return nil
	})
}

// hash reads every chunk on all cores, checks it, and fills in its hash.
func (p *Package) hash(ctx context.Context, progress Progress, check func(track, index int, b []byte) error) error {
	advance := progress.begin(p.Manifest.Name, Reading, p.Manifest.Bytes())
	group, groupCtx := errgroup.WithContext(ctx)
	workers := min(runtime.GOMAXPROCS(0), 8)
	for worker := range workers {
		group.Go(func() error {
			var b []byte
			for track, t := range p.Manifest.Tracks {
				for i := worker; i < len(t.Chunks) && groupCtx.Err() == nil; i += workers {
					size := int(t.Chunks[i].Size)
					b = slices.Grow(b[:0], size)[:size]
					if err := p.read(track, i, b); err != nil {
						return err
					}
					if err := check(track, i, b); err != nil {
						return err
					}
					t.Chunks[i].Hash = title.Sum(b)
					advance(int64(size))
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// folder is a package's root. Its methods take slash-separated paths, and follow no link out of it.
type folder string

func (d folder) open(name string) (*os.File, int64, error) {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return nil, 0, err
	}
	defer root.Close()
	info, err := root.Stat(filepath.FromSlash(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, 0, fmt.Errorf("%s is missing from %s", name, d)
	case err != nil:
		return nil, 0, fmt.Errorf("can't read %s within the package: %w", name, err)
	case !info.Mode().IsRegular():
		return nil, 0, fmt.Errorf("%s is not a file", name)
	}
	f, err := root.Open(filepath.FromSlash(name))
	return f, info.Size(), err
}

func (d folder) size(name string) (int64, error) {
	f, size, err := d.open(name)
	if err != nil {
		return 0, err
	}
	return size, f.Close()
}

func (d folder) readAt(name string, offset int64, into []byte) error {
	f, _, err := d.open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.ReadAt(into, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s shrank while it was being published", name)
	} else if err != nil {
		return err
	}
	return nil
}

func (d folder) playlist(name string) (*playlist, error) {
	size, err := d.size(name)
	if err != nil {
		return nil, err
	}
	if size > maxPlaylistBytes {
		return nil, fmt.Errorf("%s has %d bytes, and a playlist may have %d", name, size, maxPlaylistBytes)
	}
	text := make([]byte, size)
	if err := d.readAt(name, 0, text); err != nil {
		return nil, err
	}
	return parsePlaylist(name, text)
}

// playlists names the playlists directly in the folder.
func (d folder) playlists() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		if isPlaylist(e.Name()) && !strings.HasPrefix(e.Name(), ".") {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// findEntry picks the folder's one multivariant playlist, or its only playlist.
func (d folder) findEntry() (string, error) {
	names, err := d.playlists()
	if err != nil {
		return "", err
	}
	if len(names) == 0 {
		return "", fmt.Errorf("%s has no .m3u8 playlist", d)
	}
	var tops []string
	var unreadable error
	for _, name := range names {
		p, err := d.playlist(name)
		if err != nil {
			unreadable = errors.Join(unreadable, err)
		} else if len(p.renditions) > 0 || len(names) == 1 {
			tops = append(tops, name)
		}
	}
	switch {
	case len(tops) == 1:
		return tops[0], nil
	case unreadable != nil:
		return "", unreadable
	}
	return "", fmt.Errorf("can't tell which playlist in %s a player should open: name one of %q", d, names)
}

func isPlaylist(name string) bool {
	ext := strings.ToLower(filepath.Ext(name))
	return ext == ".m3u8" || ext == ".m3u"
}
