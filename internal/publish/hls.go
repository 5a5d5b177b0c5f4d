package publish

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// ReadHLS reads, checks and hashes the HLS package at source: its top playlist, or a folder with
// exactly one. The playlist's folder is the package, and nothing outside it is ever read.
func ReadHLS(ctx context.Context, name, source string, progress Progress) (*Package, error) {
	dir, entry, err := locate(source, newWitness())
	if err != nil {
		return nil, err
	}
	p, err := readPackage(ctx, name, dir, entry, progress)
	return p, dir.files.explain(err)
}

// locate gives the folder of the package at source, and its top playlist.
func locate(source string, files *witness) (dir folder, entry string, err error) {
	info, err := os.Stat(source)
	if err != nil {
		return dir, "", err
	}
	if !info.IsDir() {
		return folder{path: filepath.Dir(source), files: files}, filepath.Base(source), nil
	}
	dir = folder{path: source, files: files}
	entry, err = dir.findEntry()
	return dir, entry, err
}

func readPackage(ctx context.Context, name string, dir folder, entry string, progress Progress) (*Package, error) {
	c, err := readContents(dir, entry)
	if err != nil {
		return nil, err
	}
	l, err := layOut(c)
	if err != nil {
		return nil, err
	}
	p := &Package{Manifest: l.manifest(name, entry), files: dir.files, read: func(track, index int, into []byte) error {
		s := l.tracks[track].Segments[index]
		return dir.readAt(s.Path, s.Offset, into)
	}}
	if err := p.Manifest.Validate(); err != nil {
		return nil, err
	}
	seen, err := newInspection(c)
	if err != nil {
		return nil, err
	}
	examiner := mix.Examine(p.Manifest)
	err = p.hash(ctx, progress, func(track, index int, b []byte) error {
		examiner.Read(track, index, b)
		if t := l.tracks[track]; !t.SideTrack {
			return seen.segment(t, index, b)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	p.Manifest.Findings, p.Manifest.SetsFollowed = examiner.Findings(), true
	err = seen.finish(ctx)
	p.Warnings, p.seen = append(seen.warnings, leftOut(p.Manifest, c.playlists)...), seen
	return p, err
}

// leftOut warns of the tags that tablets keep from players.
func leftOut(m *title.Manifest, playlists []*hls.Playlist) (warnings []string) {
	for _, p := range playlists {
		if _, tags := m.Confined(p.Path, p.Text); tags != nil {
			warnings = append(warnings, fmt.Sprintf("%s: %s may send players to another server, so tablets leave that out", p.Path, strings.Join(tags, ", ")))
		}
	}
	return warnings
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
