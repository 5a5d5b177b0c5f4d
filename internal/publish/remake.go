package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// mostEncoders bounds how many segments of one title are in hand.
const mostEncoders = 8

// unmixable says why a package, which plays, can have no smaller rungs.
type unmixable struct {
	lack title.Lack
	error
}

// unfetched is a failure to read one of the package's own chunks.
type unfetched struct{ error }

func (e unfetched) Unwrap() error { return e.error }

// remaker goes through one track of a package, to make smaller rungs of it.
type remaker struct {
	mix.Original
	pkg   *Package
	track int
	// isSound is set for a track that has no picture.
	isSound bool
	scratch string
	// earlier has the segments that have been read since the last init section.
	earlier container.Succession
}

func newRemaker(pkg *Package, track int, scratch string) (*remaker, error) {
	original, err := mix.OpenOriginal(pkg.Manifest, track)
	if err != nil {
		return nil, unmixable{title.LackKey, err}
	}
	return &remaker{Original: original, pkg: pkg, track: track, scratch: scratch}, nil
}

// source is one of the track's own segments, decrypted.
type source struct {
	hls.Segment
	of                 mix.Original
	plain, initSection []byte
	init               container.Init
	coding             container.Coding
	forFFmpeg          cut.Segment
	makeup             container.Makeup
	// before and after are the sounds of the segments that it follows on from, and that follows on from it.
	before, after map[uint64]container.Sound
}

// An encoder does the slow work for a segment, in a folder of its own and beside that for others. What it returns is called in the segments' order.
type encoder func(ctx context.Context, dir string, s source) (add func() error, err error)

// each encodes every segment, and tells advance of each further second.
func (m *remaker) each(ctx context.Context, advance func(int64), encode encoder) error {
	defer os.RemoveAll(m.scratch)
	atOnce, count := min(runtime.GOMAXPROCS(0), mostEncoders), len(m.Media().Segments)
	var inHand []source
	for index := range count {
		s, err := m.read(ctx, index, inHand)
		if err != nil {
			return err
		}
		inHand = append(inHand, s)
		if len(inHand) > atOnce { // The last waits for its neighbour's sound.
			err, inHand = m.encodeAll(ctx, inHand[:atOnce], advance, encode), inHand[atOnce:]
		}
		if err != nil {
			return err
		}
	}
	return m.encodeAll(ctx, inHand, advance, encode)
}

func (m *remaker) folder(number int) (string, error) {
	dir := filepath.Join(m.scratch, strconv.Itoa(number))
	return dir, os.MkdirAll(dir, 0o700)
}

func (m *remaker) encodeAll(ctx context.Context, sources []source, advance func(int64), encode encoder) error {
	adds := make([]func() error, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range sources {
		group.Go(func() error {
			dir, err := m.folder(i)
			if err == nil {
				adds[i], err = encode(ctx, dir, s)
			}
			return s.explain(err)
		})
	}
	err := group.Wait()
	for i := 0; err == nil && i < len(sources); i++ {
		s := sources[i]
		err = s.explain(adds[i]())
		advance(int64(s.Start.Seconds()+seconds(s.Segment)) - int64(s.Start.Seconds()))
	}
	return err
}

func (s source) explain(err error) error {
	if cut.Refused(err) {
		return unmixable{title.LackSuccess, fmt.Errorf("in the segment %s, %w", where(s.Range), err)}
	}
	if cause, is := errors.AsType[unmixable](err); is {
		return unmixable{cause.lack, fmt.Errorf("in the segment %s, %w", where(s.Range), cause.error)}
	}
	return err
}

// read gives a segment, and joins it to the last of those before it.
func (m *remaker) read(ctx context.Context, index int, before []source) (s source, err error) {
	s.Segment, s.of = m.Media().Segments[index], m.Original
	s.init, s.initSection = m.Init(s.Segment)
	s.plain, err = m.pkg.Chunk(m.track, index)
	if err != nil {
		return s, unfetched{err}
	}
	s.plain, err = m.Decrypt(s.Segment, s.plain)
	if err != nil {
		return s, unmixable{title.LackKey, err}
	}
	s.makeup = container.ReadMakeup(s.plain, s.init)
	if index > 0 && s.Init != before[len(before)-1].Init {
		m.earlier = container.Succession{}
	}
	var last *source
	if index > 0 && !s.Break && s.Init == before[len(before)-1].Init {
		last = &before[len(before)-1]
		s.before, last.after = last.makeup.Sounds, s.makeup.Sounds
	}
	if !m.isSound {
		err = m.describe(ctx, &s, last)
	}
	return s, s.explain(err)
}

// describe fills in all about the picture. The last segment is nil unless it is coded alike.
func (m *remaker) describe(ctx context.Context, s, last *source) (err error) {
	canEncode := func(c container.Codec) bool {
		return c.Picture && (strings.HasPrefix(c.Name, "H.264") || c.Name == "HEVC")
	}
	if !slices.ContainsFunc(container.Codecs(s.plain, s.init), canEncode) {
		return unmixable{title.LackCodec, errors.New("there is no picture in H.264 or HEVC")}
	}
	s.coding, err = container.Describe(s.plain, s.init)
	if err == nil && !s.coding.StartsFresh() {
		err = errors.New("doesn't begin with a key frame of a closed group")
	}
	if err == nil && !m.earlier.StandsAlone(s.coding) {
		err = container.ErrNeedsEarlierSets
	}
	if err != nil {
		return unmixable{title.LackMixing, fmt.Errorf("it %w", err)}
	}
	pictureBytes := container.PictureBytes(s.plain, s.init)
	s.forFFmpeg = cut.Segment{
		Bytes: slices.Concat(s.initSection, s.plain), IsMP4: s.initSection != nil,
		Seconds: seconds(s.Segment), PictureBytes: pictureBytes, OtherBytes: len(s.plain) - pictureBytes,
	}
	if last != nil {
		s.forFFmpeg.Look = last.forFFmpeg.Look
		return nil
	}
	dir, err := m.folder(0)
	if err == nil {
		s.forFFmpeg.Look, err = cut.LookAt(ctx, dir, s.forFFmpeg)
	}
	return err
}

// An outFolder has the files that are added to a package, at their paths in it.
type outFolder string

func (f outFolder) path(name string) string {
	return filepath.Join(string(f), filepath.FromSlash(name))
}

func (f outFolder) write(name string, b []byte) error {
	if err := os.MkdirAll(filepath.Dir(f.path(name)), 0o700); err != nil {
		return err
	}
	return os.WriteFile(f.path(name), b, 0o600)
}

// newRung is a smaller rung that is being added to a package.
type newRung struct {
	listing
	// name is that of its folder, and of its playlist without the extension. Both are beside the lead's playlist.
	name          string
	out           outFolder
	segments      []newSegment
	width, height int

	remaker     container.Remaker
	initSection []byte // the last segment's
}

type newSegment struct {
	title.Chunk
	uri string
	// initURI is set where the init section changes.
	initURI string
}

var segmentExtensions = map[container.Format]string{container.TS: "ts", container.MP4: "m4s", container.PackedAudio: "aac"}

// add writes the rung's next segment, and its init section if that is a new one. It has the source's picture where raw is nil, and likewise its sounds.
func (r *newRung) add(s source, raw []byte, sounds map[uint64]container.Sound) error {
	b, section, err := r.remake(s, raw, sounds)
	if err != nil {
		return unmixable{title.LackMixing, err}
	}
	added := newSegment{uri: fmt.Sprintf("%s/%05d.%s", r.name, len(r.segments), cmp.Or(segmentExtensions[container.Sniff(b)], "bin"))}
	if !slices.Equal(section, r.initSection) {
		r.initSection, added.initURI = section, fmt.Sprintf("%s/init-%05d.mp4", r.name, len(r.segments))
		err = r.out.write(r.beside(added.initURI), s.of.EncryptInit(s.Segment, section))
	}
	b = s.of.Encrypt(s.Segment, b)
	added.Chunk = title.Chunk{Hash: title.Sum(b), Size: int32(len(b)), Micros: s.Micros}
	r.segments = append(r.segments, added)
	return errors.Join(err, r.out.write(r.beside(added.uri), b))
}

func (r *newRung) remake(s source, raw []byte, sounds map[uint64]container.Sound) (b, section []byte, err error) {
	b, section = s.plain, s.initSection
	for _, id := range slices.Sorted(maps.Keys(sounds)) {
		if b, err = r.remaker.WithSound(b, s.init, id, sounds[id]); err != nil {
			return nil, nil, err
		}
	}
	if raw == nil {
		return b, section, nil
	}
	picture, err := container.ReadPicture(raw, s.forFFmpeg.Look.IsHEVC())
	if err == nil {
		b, err = r.remaker.WithPicture(b, s.init, picture)
	}
	if err == nil && section != nil {
		section, err = container.RepictureInit(section, picture)
	}
	if err != nil {
		return nil, nil, err
	}
	width, height := picture.Size()
	r.width, r.height = max(r.width, width), max(r.height, height)
	return b, section, s.checkMixes(b, section)
}

// checkMixes holds a new segment to the rules by which any two rungs are mixed.
func (s source) checkMixes(b, section []byte) (err error) {
	var init container.Init
	if section != nil {
		if init, err = container.ReadInit(section); err != nil {
			return err
		}
	}
	coding, err := container.Describe(b, init)
	if err != nil {
		return fmt.Errorf("a smaller one %w", err)
	}
	if difference := coding.Difference(s.coding, false); difference != "" {
		return fmt.Errorf("a smaller one would differ in %s", difference)
	}
	return nil
}
