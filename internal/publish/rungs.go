package publish

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// unmixable says why a package, which plays, can have no smaller rungs.
type unmixable struct{ error }

// withRungs gives the sender of a package with one rendition, which adds the smaller rungs if the title is to have them.
// Where the package can have none, the title is published as it is.
func (p Publisher) withRungs(item Item, pkg *Package) sender {
	lead := pkg.seen.byPath[pkg.Manifest.Ladders()[0][0].Playlist]
	l := newListing(pkg.seen.contents, lead)
	e := &encoding{
		files:  pkg.files,
		source: title.Sum(fmt.Appendf(nil, "%s %q", pkg.Manifest.Content(), cut.Recipe)),
		make: func(ctx context.Context, dir string) error {
			return (&rungMaker{inspection: pkg.seen, listing: l}).make(ctx, dir, p.Progress.begin(item.Name, Cutting, -1))
		},
		read: func(ctx context.Context, dir string) (*Package, error) {
			both := pkg.seen.dir
			both.over = dir
			whole, err := readPackage(ctx, item.Name, both, l.entry, p.Progress)
			if err == nil && len(whole.Manifest.Ladders()) > 1 {
				rung := whole.Manifest.Ladders()[1][0]
				return nil, unmixable{fmt.Errorf("%s: %s", rung.Playlist, rung.Obstacle)}
			}
			return whole, err
		},
	}
	return func(ctx context.Context, a attempt) (Result, error) {
		if !a.addsRungs() {
			return pkg.sendAsItIs(ctx, a)
		}
		result, err := e.send(ctx, a)
		cause, refused := errors.AsType[unmixable](err)
		if !refused || ctx.Err() != nil {
			return result, err
		}
		slog.Warn("no smaller rungs can be added, so the package is published as it is", "title", item.Name, "cause", cause.error)
		return pkg.sendAsItIs(ctx, a)
	}
}

// rungMaker writes the files that the smaller rungs add to a package.
type rungMaker struct {
	*inspection
	listing
	out      string
	shrinker cut.Shrinker
	rungs    []*newRung
}

func (m *rungMaker) make(ctx context.Context, dir string, advance func(int64)) error {
	m.out = dir + ".partial"
	m.shrinker.Dir = dir + ".scratch"
	defer os.RemoveAll(m.out)
	defer os.RemoveAll(m.shrinker.Dir)
	if err := errors.Join(os.RemoveAll(m.out), os.MkdirAll(m.shrinker.Dir, 0o700)); err != nil {
		return err
	}
	for _, name := range cut.SmallerRungs() {
		m.rungs = append(m.rungs, &newRung{name: m.prefix + name})
	}
	for i, s := range m.lead.Segments {
		if err := m.addSegment(ctx, i); err != nil {
			return err
		}
		advance(int64((s.Start.Seconds() + seconds(s))) - int64(s.Start.Seconds()))
	}
	for _, r := range m.rungs {
		if err := m.write(m.beside(r.name+".m3u8"), m.mediaPlaylist(r)); err != nil {
			return err
		}
	}
	if err := m.write(m.entry, m.topPlaylist(m.rungs)); err != nil {
		return err
	}
	return os.Rename(m.out, dir)
}

func (m *rungMaker) write(name string, b []byte) error {
	file := filepath.Join(m.out, filepath.FromSlash(name))
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return os.WriteFile(file, b, 0o600)
}

// source is one of the package's own segments, decrypted.
type source struct {
	hls.Segment
	plain, initSection []byte
	initIsEncrypted    bool
}

func (m *rungMaker) readSource(index int) (s source, err error) {
	s.Segment = m.lead.Segments[index]
	isAVC := func(c container.Codec) bool { return c.Picture && strings.HasPrefix(c.Name, "H.264") }
	switch {
	case s.Key.Method != "" && (!s.Key.IsChained() || s.Key.Path == ""), len(m.inits[s.Init].Keys()) > 0:
		return s, unmixable{errors.New("it is encrypted, and not by AES-128 or AES-256 with a key in the package")}
	case !slices.ContainsFunc(m.codecs[m.lead][index], isAVC):
		return s, unmixable{fmt.Errorf("the segment %s has no picture in H.264", where(s.Range))}
	}
	s.plain = make([]byte, s.Size)
	if err := m.dir.readAt(s.Path, s.Offset, s.plain); err != nil {
		return s, err
	}
	s.plain, err = m.decrypt(s.plain, s.Key, s.Sequence)
	if err != nil {
		return s, err
	}
	coding, err := container.Describe(s.plain, m.inits[s.Init])
	if err == nil && !coding.StartsFresh() {
		err = errors.New("doesn't begin with a key frame of a closed group")
	}
	if err != nil {
		return s, unmixable{fmt.Errorf("the segment %s %w", where(s.Range), err)}
	}
	if s.Init.Path == "" {
		return s, nil
	}
	s.initSection, err = m.dir.read(s.Init.Range)
	s.initIsEncrypted = container.Sniff(s.initSection) != container.MP4
	if err == nil && s.initIsEncrypted {
		s.initSection, err = m.decrypt(s.initSection, s.Init.Key, s.Sequence)
	}
	return s, err
}

func (m *rungMaker) addSegment(ctx context.Context, index int) error {
	s, err := m.readSource(index)
	if err != nil {
		return err
	}
	pictureBytes := container.PictureBytes(s.plain, m.inits[s.Init])
	fresh := index == 0 || s.Break || s.Init != m.lead.Segments[index-1].Init
	pictures, err := m.shrinker.Shrink(ctx, cut.Segment{
		Bytes: slices.Concat(s.initSection, s.plain), IsMP4: s.initSection != nil, Fresh: fresh,
		Seconds: seconds(s.Segment), PictureBytes: pictureBytes, OtherBytes: len(s.plain) - pictureBytes,
	})
	for i := 0; err == nil && i < len(m.rungs); i++ {
		err = m.addTo(m.rungs[i], s, pictures[i])
	}
	if cut.Refused(err) {
		err = unmixable{err}
	}
	if err != nil {
		return fmt.Errorf("making smaller rungs of the segment %s: %w", where(s.Range), err)
	}
	return nil
}

// addTo writes a rung's segment, and its init section if that is a new one.
func (m *rungMaker) addTo(r *newRung, s source, raw []byte) error {
	picture, err := container.ReadPicture(raw)
	if err != nil {
		return err
	}
	b, err := r.repicturer.Segment(s.plain, m.inits[s.Init], picture)
	if err != nil {
		return unmixable{fmt.Errorf("in the segment %s, %w", where(s.Range), err)}
	}
	added := newSegment{uri: fmt.Sprintf("%s/%05d.ts", r.name, len(r.segments))}
	if s.initSection != nil {
		added.uri = strings.TrimSuffix(added.uri, path.Ext(added.uri)) + ".m4s"
		added.initURI, err = m.addInit(r, s, picture)
	}
	if err != nil {
		return err
	}
	b = m.encrypt(b, s.Key, s.Sequence)
	added.size = int64(len(b))
	width, height := picture.Size()
	r.width, r.height = max(r.width, width), max(r.height, height)
	r.segments = append(r.segments, added)
	return m.write(m.beside(added.uri), b)
}

// addInit gives the URI of the segment's init section, or "" if that is the last segment's.
func (m *rungMaker) addInit(r *newRung, s source, picture container.Picture) (string, error) {
	b, err := container.RepictureInit(s.initSection, picture)
	if err != nil {
		return "", unmixable{err}
	}
	if slices.Equal(b, r.initSection) {
		return "", nil
	}
	r.initSection = b
	if s.initIsEncrypted {
		b = m.encrypt(b, s.Key, s.Sequence) // The tag goes right before the segment, under its key.
	}
	uri := fmt.Sprintf("%s/init-%05d.mp4", r.name, len(r.segments))
	return uri, m.write(m.beside(uri), b)
}

func (m *rungMaker) encrypt(b []byte, key hls.Key, sequence uint64) []byte {
	if key.Method == "" {
		return b
	}
	return hls.Encrypt(b, m.keys[key.Path], key.IVFor(sequence))
}
