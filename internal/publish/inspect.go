package publish

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// inspection looks into each part of a package as a player would, with its key and init section.
type inspection struct {
	*contents
	keys  map[string]cipher.Block
	inits map[hls.Init]container.Init
	// facts has an entry for each segment. That of one whose key is elsewhere has no Format.
	facts  map[*hls.Playlist][]container.Facts
	codecs map[*hls.Playlist][][]container.Codec
	// warnings name what keeps some players from playing the package.
	warnings []string
}

func newInspection(c *contents) (*inspection, error) {
	n := &inspection{
		contents: c, keys: map[string]cipher.Block{}, inits: map[hls.Init]container.Init{},
		facts: map[*hls.Playlist][]container.Facts{}, codecs: map[*hls.Playlist][][]container.Codec{},
	}
	for _, p := range c.playlists {
		n.facts[p] = make([]container.Facts, len(p.Segments))
		n.codecs[p] = make([][]container.Codec, len(p.Segments))
		for _, s := range p.Segments {
			if err := errors.Join(n.loadKey(s.Key.Path), n.loadKey(s.Init.Key.Path)); err != nil {
				return nil, err
			}
			if err := n.loadInit(s); err != nil {
				return nil, fmt.Errorf("%s: the init section %s can't be used: %w", p.Path, where(s.Init.Range), err)
			}
		}
	}
	return n, nil
}

// where names a stretch of a file in a message.
func where(r hls.Range) string {
	if r.Offset == 0 {
		return r.Path
	}
	return fmt.Sprintf("at byte %d of %s", r.Offset, r.Path)
}

func (n *inspection) loadKey(name string) error {
	if name == "" || n.keys[name] != nil {
		return nil
	}
	key, err := n.dir.readFile(name)
	if err != nil {
		return err
	}
	n.keys[name], err = aes.NewCipher(key)
	return err
}

func (n *inspection) loadInit(s hls.Segment) error {
	if _, known := n.inits[s.Init]; known || s.Init.Path == "" {
		return nil
	}
	b, err := n.dir.read(s.Init.Range)
	if err != nil {
		return err
	}
	if container.Sniff(b) != container.MP4 { // packagers differ on whether a key before it applies to it
		b, err = n.decrypt(b, s.Init.Key, s.Sequence)
	}
	if errors.Is(err, errKeyElsewhere) {
		n.inits[s.Init] = container.Sealed
		return nil
	}
	if err != nil {
		return err
	}
	n.inits[s.Init], err = container.ReadInit(b)
	return err
}

var errKeyElsewhere = errors.New("the key is not in the package")

// decrypt undoes the encryption of a whole segment (RFC 8216, 5.2), if it has that. It leaves b as it is.
func (n *inspection) decrypt(b []byte, key hls.Key, sequence uint64) ([]byte, error) {
	if !key.IsWhole() {
		return b, nil
	}
	if err := cmp.Or(container.CheckNotPlaceholder(b), container.CheckCiphertext(b)); err != nil {
		return nil, err
	}
	switch format := container.Sniff(b); {
	case key.IsChained() && len(b)%aes.BlockSize != 0:
		return nil, errors.New("the playlist says that it is encrypted, and its length is not a whole number of AES blocks")
	case format == container.MP4:
		return nil, errors.New("the playlist says that it is encrypted, and it is plain MP4")
	case key.Path == "":
		return nil, errKeyElsewhere
	}
	plain, ok := key.Open(b, n.keys[key.Path], sequence)
	// A counter has no padding to show a wrong key by.
	if !ok || !key.IsChained() && container.Sniff(plain) == container.Unknown {
		return nil, fmt.Errorf("it is cut short, or %s is not its key", key.Path)
	}
	return plain, nil
}

// segment checks the bytes of one segment. It is safe for concurrent use.
func (n *inspection) segment(p *hls.Playlist, index int, b []byte) error {
	s := p.Segments[index]
	plain, err := n.decrypt(b, s.Key, s.Sequence)
	if errors.Is(err, errKeyElsewhere) {
		return nil
	}
	if err == nil {
		n.facts[p][index], err = container.Inspect(plain, n.inits[s.Init])
	}
	if err != nil && s.Init.Path != "" {
		return fmt.Errorf("the segment %s is damaged, or doesn't go with the init section %s: %w", where(s.Range), where(s.Init.Range), err)
	}
	if err != nil {
		return fmt.Errorf("the segment %s is damaged: %w", where(s.Range), err)
	}
	if wrapping := container.Wrapping(plain); wrapping != "" {
		return fmt.Errorf("the segment %s is still in %s, which no player undoes: unpack it", where(s.Range), wrapping)
	}
	if other := container.OtherContainer(plain); other != "" {
		return fmt.Errorf("the segment %s is %s, which browsers can't play: HLS has MPEG-TS and fragmented MP4. Publish the video file itself", where(s.Range), other)
	}
	n.codecs[p][index] = container.Codecs(plain, n.inits[s.Init])
	return nil
}

// finish checks the previews, and then how the parts fit together. Every segment of the playlists
// that are not side tracks must have been checked.
func (n *inspection) finish(ctx context.Context) error {
	formats := n.fileFormats()
	for _, p := range n.playlists {
		var err error
		if p.SideTrack {
			err = n.previews(ctx, p, formats)
		} else {
			err = checkPlaylist(p, n.facts[p])
		}
		if !p.SideTrack && slices.ContainsFunc(n.facts[p], isUnknown) {
			n.warnings = append(n.warnings, p.Path+" is published unchecked: its segments are in no known container, so no browser plays it")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.Path, err)
		}
	}
	if err := n.checkInStep(); err != nil {
		return err
	}
	for _, top := range n.tops {
		if err := n.checkRenditions(top); err != nil {
			return fmt.Errorf("%s: %w", top.Path, err)
		}
		warnings, err := n.checkReach(top)
		if err != nil {
			return err
		}
		n.warnings = append(n.warnings, warnings...)
	}
	return nil
}

func (n *inspection) fileFormats() map[string]container.Format {
	formats := map[string]container.Format{}
	for p, facts := range n.facts {
		for i, f := range facts {
			if known(f) {
				formats[p.Segments[i].Path] = f.Format
			}
		}
	}
	return formats
}

func known(f container.Facts) bool { return f.Format != "" && f.Format != container.Unknown }

func (n *inspection) previews(ctx context.Context, p *hls.Playlist, formats map[string]container.Format) error {
	for i, s := range p.Segments {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.Key.IsWhole() {
			continue
		}
		b, err := n.dir.read(s.Range)
		if err != nil {
			return err
		}
		facts, err := container.InspectPreview(b)
		if err != nil {
			return fmt.Errorf("the preview %s is damaged: %w", where(s.Range), err)
		}
		if format, played := formats[s.Path]; played && format != facts.Format {
			return fmt.Errorf("no I-frame begins %s: the playlist was made for other files", where(s.Range))
		}
		n.facts[p][i] = facts
	}
	return checkFormats(p, n.facts[p])
}
