package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// A last resort is made from the smallest rung of its ladder, whether that was cut, packaged, or published long ago. Its track
// comes after the package's own. Its files are a playlist beside that rung's, and a folder of the same name.

const (
	lastResortPrefix = "last-resort-"
	// leastPictureShare of a last resort's bytes is left to the picture, beside a sound that can't be made smaller.
	leastPictureShare = 0.4
)

func isLastResort(t title.Track) bool { return t.LastResortOf != nil }

// lastResortsOf gives a title's last resorts, and their files.
func lastResortsOf(m *title.Manifest) (tracks []title.Track, files []title.File) {
	for _, t := range m.Tracks {
		if !isLastResort(t) {
			continue
		}
		folder := strings.TrimSuffix(t.Playlist, ".m3u8") + "/"
		tracks = append(tracks, t)
		for _, f := range m.Files {
			if f.Path == t.Playlist || strings.HasPrefix(f.Path, folder) {
				files = append(files, f)
			}
		}
	}
	return tracks, files
}

// withoutLastResorts gives the film alone, without its card too.
func (p *Package) withoutLastResorts() *Package {
	bare, m := *p, *p.Manifest
	_, files := lastResortsOf(&m)
	dropped := map[string]bool{}
	for _, f := range files {
		dropped[f.Path] = true
	}
	m.Tracks = slices.DeleteFunc(slices.Clone(m.Film()), isLastResort)
	m.Files = slices.DeleteFunc(slices.Clone(m.Files), func(f title.File) bool { return dropped[f.Path] })
	bare.Manifest, m.Lack = &m, ""
	return &bare
}

// with gives the package with more tracks, which read is asked for, and their files.
func (p *Package) with(tracks []title.Track, files []title.File, read func(track, index int, into []byte) error) *Package {
	whole, m := *p, *p.Manifest
	m.Tracks, m.Files = slices.Concat(m.Tracks, tracks), slices.Concat(m.Files, files)
	slices.SortFunc(m.Files, func(a, b title.File) int { return strings.Compare(a.Path, b.Path) })
	whole.Manifest, whole.read = &m, func(track, index int, into []byte) error {
		if track < len(p.Manifest.Tracks) {
			return p.read(track, index, into)
		}
		return read(track, index, into)
	}
	return &whole
}

// lacking gives the package with the cause of its having no last resort.
func (p *Package) lacking(lack title.Lack) *Package {
	noted, m := *p, *p.Manifest
	noted.Manifest, m.Lack = &m, lack
	return &noted
}

// isSameFilm reports whether two manifests without last resorts differ in nothing but shares and details.
func isSameFilm(a, b *title.Manifest) bool {
	content := func(m title.Manifest) title.Hash {
		m.Tracks, m.Details = slices.Clone(m.Tracks), title.Details{}
		for i := range m.Tracks {
			m.Tracks[i].Share = 0
		}
		return m.Content()
	}
	return content(*a) == content(*b)
}

// withLastResorts gives a film with those that the title is to have. Call tidy once they are sent.
func (a attempt) withLastResorts(ctx context.Context, film *Package) (_ *Package, tidy func(), err error) {
	tidy = func() {}
	isAsked := a.LastResort != nil && *a.LastResort
	if a.LastResort != nil && !isAsked || a.LastResort == nil && a.current != nil && a.current.Lack == title.LackWish {
		return film.lacking(title.LackWish), tidy, nil
	}
	kept, err := a.keptLastResorts(ctx, film)
	switch {
	case err != nil:
		return nil, tidy, err
	case kept == nil && a.overtaken:
		return nil, tidy, errOvertaken
	case kept != nil && (!isAsked || a.overtaken):
		return kept, tidy, nil
	case kept != nil:
		film = kept
	}
	whole, tidy, cause, err := a.makeLastResorts(ctx, film)
	if _, isUnfetched := errors.AsType[unfetched](err); isUnfetched && !errors.Is(err, errNotAtOrigin) {
		err = sourceError{err}
	}
	if cause != nil {
		slog.Warn("it gets no last resort", "title", a.item.Name, "cause", cause)
	}
	return whole, tidy, err
}

// keptLastResorts gives a film that is published already with the last resorts that it has, or with none. It gives nil where they are to be made.
func (a attempt) keptLastResorts(ctx context.Context, film *Package) (*Package, error) {
	if a.current == nil {
		if dressed, err := a.withDetails(film); err != nil || !a.isUnderItsDigest(dressed.Manifest) {
			return nil, err
		}
		return film, nil
	}
	published := (&Package{Manifest: a.current}).withoutLastResorts().Manifest
	isSpoilt := slices.ContainsFunc(a.current.Findings, func(f title.Finding) bool { return f.SpoiltLastResort })
	if isSpoilt || a.NewVersion && !a.overtaken && !a.isJustDone(a.entry) || !isSameFilm(published, film.Manifest) {
		return nil, nil
	}
	tracks, files := lastResortsOf(a.current)
	var hashes []title.Hash
	for _, t := range tracks {
		hashes = append(hashes, title.Hashes(t.Chunks)...)
	}
	if len(hashes) > 0 && !a.overtaken {
		if missing, err := a.Origin.Missing(ctx, hashes); err != nil || len(missing) > 0 {
			return nil, err
		}
	}
	kept := film.with(tracks, files, func(int, int, []byte) error { return errNotAtOrigin }).lacking(a.current.Lack)
	kept.Manifest.SetsFollowed = kept.Manifest.SetsFollowed && (a.current.SetsFollowed || len(tracks) == 0)
	return kept, nil
}

// makeLastResorts gives a film, which has no card, with each that it wants and can have. The cause says why it can't have one.
func (p Publisher) makeLastResorts(ctx context.Context, film *Package) (_ *Package, tidy func(), cause, err error) {
	tidy = func() {}
	wants := mix.Wants(film.Manifest, mix.Ladders(film.Manifest))
	if len(wants) == 0 {
		return film, tidy, nil, nil
	}
	dir, unlock, err := freeFolder(filepath.Join(cmp.Or(p.Work, os.TempDir()), lastResortPrefix+film.Manifest.Content().String()))
	if err != nil {
		return film.lacking(title.LackSuccess), tidy, err, nil
	}
	tidy = func() {
		_ = os.RemoveAll(dir) // What stays is written over.
		unlock()
	}
	film, advance := film.lacking(""), p.Progress.begin(film.Manifest.Name, Cutting, -1)
	for _, want := range wants {
		whole, err := addLastResort(ctx, film, want, outFolder(dir), advance)
		_, isUnfetched := errors.AsType[unfetched](err)
		switch {
		case err == nil:
			film = whole
		case isUnfetched || ctx.Err() != nil:
			return nil, tidy, nil, err
		case want.IsSound:
			slog.Info("a sound gets no last resort, and plays as it is", "title", film.Manifest.Name, "playlist", film.Manifest.Tracks[want.Smallest].Playlist, "cause", err)
		case cause == nil:
			film, cause = film.lacking(lackOf(ctx, err)), fmt.Errorf("%s: %w", film.Manifest.Tracks[want.Smallest].Playlist, err)
		}
	}
	return film, tidy, cause, nil
}

// freeFolder locks the first folder of a series that nobody has. No last resort is taken over, and its maker may be paused for good.
func freeFolder(series string) (dir string, unlock func(), err error) {
	const most = 100
	for n := 0; ; n++ {
		dir = fmt.Sprint(series, "-", n)
		if unlock, err = lock(dir + ".lock"); !errors.Is(err, errWorkInUse) || n == most {
			return dir, unlock, err
		}
	}
}

func lackOf(ctx context.Context, err error) title.Lack {
	cause, isUnmixable := errors.AsType[unmixable](err)
	switch {
	case isUnmixable && cause.lack != title.LackSuccess:
		return cause.lack
	case !cut.HasEncoders(ctx):
		return title.LackFFmpeg
	}
	return title.LackSuccess
}

func addLastResort(ctx context.Context, film *Package, want mix.Want, out outFolder, advance func(int64)) (*Package, error) {
	m, err := newRemaker(film, want.Smallest, out.path("scratch"))
	if err != nil {
		return nil, err
	}
	m.isSound, out = want.IsSound, outFolder(out.path("package"))
	l := newListing(film.Manifest, m.Media(), m.Media(), fmt.Sprint(lastResortPrefix, want.Largest))
	r := &newRung{listing: l, name: l.prefix, out: out}
	err = m.each(ctx, advance, func(ctx context.Context, dir string, s source) (func() error, error) {
		if want.IsSound && s.Start == 0 && len(s.makeup.Sounds) == 0 {
			return nil, errors.New("it is not plain AAC")
		}
		picture, sounds, err := encodeLastResort(ctx, dir, s, want.BitRate)
		return func() error { return r.add(s, picture, sounds) }, err
	})
	if err != nil {
		return nil, err
	}
	track, files, err := r.asTrack(len(film.Manifest.Tracks))
	if err != nil {
		return nil, err
	}
	if track.Bytes() >= film.Manifest.Tracks[want.Smallest].Bytes() {
		return nil, unmixable{title.LackMixing, errors.New("it would be no smaller")}
	}
	track.LastResortOf = &want.Largest
	whole := film.with([]title.Track{track}, files, func(_, index int, into []byte) error {
		b, err := os.ReadFile(out.path(l.beside(r.segments[index].uri)))
		copy(into, b)
		return err
	})
	_, err = whole.Manifest.Encode() // It may have passed a limit.
	return whole, err
}

// encodeLastResort gives the picture the bytes that the sounds and the container leave.
func encodeLastResort(ctx context.Context, dir string, s source, bitRate float64) ([]byte, map[uint64]container.Sound, error) {
	ids, bytesPerBit := slices.Sorted(maps.Keys(s.makeup.Sounds)), seconds(s.Segment)/8
	left := bitRate*bytesPerBit - float64(s.makeup.OtherBytes)
	var passages []cut.Passage
	for _, id := range ids {
		p := cut.Passage{Before: s.before[id], Own: s.makeup.Sounds[id], After: s.after[id]}
		passages, left = append(passages, p), left-p.BitRate()*bytesPerBit
	}
	picture, encoded, err := cut.LastResort(ctx, dir, s.forFFmpeg, max(left, leastPictureShare*bitRate*bytesPerBit), passages)
	sounds := map[uint64]container.Sound{}
	for i, sound := range encoded {
		sounds[ids[i]] = sound
	}
	return picture, sounds, err
}

// asTrack gives the rung as the track at a position of a manifest, with its files.
func (r *newRung) asTrack(position int) (t title.Track, files []title.File, err error) {
	t.Playlist = r.beside(r.name + ".m3u8")
	files = append(files, title.File{Path: t.Playlist, Parts: []title.Part{{Inline: r.mediaPlaylist(r)}}})
	for index, s := range r.segments {
		t.Chunks = append(t.Chunks, s.Chunk)
		files = append(files, title.File{Path: r.beside(s.uri), Parts: []title.Part{{Track: int32(position), Index: int32(index)}}})
		if s.initURI == "" {
			continue
		}
		section, err := os.ReadFile(r.out.path(r.beside(s.initURI)))
		if err != nil {
			return t, nil, err
		}
		files = append(files, title.File{Path: r.beside(s.initURI), Parts: []title.Part{{Inline: section}}})
	}
	return t, files, nil
}
