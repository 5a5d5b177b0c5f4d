package publish

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"velmora.example/roadside.git/internal/base/strictjson"
	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// contents is all that a player can reach from a package's entry playlist.
type contents struct {
	dir folder
	// tops are the playlists that a player opens: the entry, then those of the interstitials.
	tops      []*hls.Playlist
	playlists []*hls.Playlist
	byPath    map[string]*hls.Playlist
	sizes     map[string]int64
	// uris has the first URI that led to each stretch of a file.
	uris map[stretch]hls.Ref
}

type stretch struct {
	path         string
	offset, size int64
}

// readContents follows every reference, and checks that each leads to bytes of its own. It gives
// every segment its size.
func readContents(dir folder, entry string) (*contents, error) {
	c := &contents{dir: dir, byPath: map[string]*hls.Playlist{}, sizes: map[string]int64{}, uris: map[stretch]hls.Ref{}}
	return c, c.addTop(entry)
}

func (c *contents) addTop(name string) error {
	if c.byPath[name] != nil {
		return nil
	}
	top, err := c.readPlaylist(nil, name)
	if err != nil {
		return err
	}
	if top.SideTrack {
		return fmt.Errorf("%s has only I-frames or thumbnails, so there is nothing to play", name)
	}
	c.tops = append(c.tops, top)
	for _, r := range top.Renditions {
		if err := c.addRendition(top, r); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return c.addFiles(top)
}

func (c *contents) readPlaylist(top *hls.Playlist, name string) (*hls.Playlist, error) {
	p, err := c.dir.playlist(top, name)
	if err != nil {
		return nil, err
	}
	c.byPath[name] = p
	c.playlists = append(c.playlists, p)
	return p, nil
}

func (c *contents) addRendition(top *hls.Playlist, r hls.Rendition) error {
	_, err := c.locate(top.Path, wholeFile(r.Ref))
	if err != nil {
		return err
	}
	p, known := c.byPath[r.Path]
	if !known {
		p, err = c.readPlaylist(top, r.Path)
	}
	switch {
	case err != nil:
		return err
	case len(p.Renditions) > 0:
		return fmt.Errorf("%s lists playlists, where segments are expected", r.Path)
	case p.SideTrack && r.Role != hls.Preview:
		return fmt.Errorf("%s has only I-frames or thumbnails, and is listed as a rendition to play", r.Path)
	case known:
		return nil
	}
	return c.addFiles(p)
}

func wholeFile(ref hls.Ref) hls.Range { return hls.Range{Ref: ref, Size: hls.WholeFile} }

func (c *contents) addFiles(p *hls.Playlist) error {
	for _, r := range p.Resources {
		if err := c.addResource(p.Path, r); err != nil {
			return fmt.Errorf("%s: %w", p.Path, err)
		}
	}
	for i := range p.Segments {
		if err := c.addSegment(p.Path, &p.Segments[i]); err != nil {
			return fmt.Errorf("%s: %w", p.Path, err)
		}
	}
	return c.checkBeginning(p)
}

func (c *contents) addSegment(from string, s *hls.Segment) (err error) {
	if s.Init.Path != "" {
		s.Init.Size, err = c.locate(from, s.Init.Range)
		if err != nil {
			return err
		}
	}
	if s.Key.Path != "" && !s.Key.IsWhole() { // there, decrypting shows a wrong key
		if _, err := c.locate(from, wholeFile(s.Key.Ref)); err != nil {
			return err
		}
	}
	s.Size, err = c.locate(from, s.Range)
	if err == nil && (s.Size == 0 || s.Size > title.MaxChunkBytes) {
		return fmt.Errorf("a segment in %s has %d bytes, and must have 1 to %d", s.Path, s.Size, title.MaxChunkBytes)
	}
	return err
}

// locate checks that a stretch of a file is there and goes by one name, and gives its size.
func (c *contents) locate(from string, r hls.Range) (int64, error) {
	size, err := c.size(from, r.Ref)
	if err != nil {
		return 0, err
	}
	if r.Size == hls.WholeFile {
		r.Size = size
	}
	if r.Offset+r.Size > size {
		return 0, fmt.Errorf("%s is cut short: it has %d bytes, and a range ends at %d", r.Path, size, r.Offset+r.Size)
	}
	at := stretch{r.Path, r.Offset, r.Size}
	first, named := c.uris[at]
	if !named {
		c.uris[at] = r.Ref
	} else if first.Query != r.Query {
		return 0, fmt.Errorf("%.120q and %.120q differ only in their query, so both are the one file %s: give each a file of its own", first.URI, r.URI, r.Path)
	}
	return r.Size, nil
}

func (c *contents) size(from string, ref hls.Ref) (int64, error) {
	if size, known := c.sizes[ref.Path]; known {
		return size, nil
	}
	size, err := c.dir.size(ref.Path)
	if errors.Is(err, errMissing) {
		if advice := c.dir.lookAlike(from, ref); advice != "" {
			return 0, fmt.Errorf("%w. %s", err, advice)
		}
	}
	if err != nil {
		return 0, err
	}
	if size == 0 {
		return 0, fmt.Errorf("%s is empty", ref.Path)
	}
	c.sizes[ref.Path] = size
	return size, nil
}

func (c *contents) addResource(from string, r hls.Resource) error {
	size, err := c.size(from, r.Ref)
	keyBytes := int64(hls.Key{Method: r.Method}.Bytes())
	switch {
	case err != nil:
		return err
	case r.Use == hls.KeyFile && size != keyBytes:
		return fmt.Errorf("the key %s has %d bytes, and must have %d for %s: the key itself, not as text and with no newline", r.Path, size, keyBytes, r.Method)
	case r.Use == hls.JSON:
		return c.readJSON(r.Path, new(any))
	case r.Use == hls.AssetList:
		return c.addAssetList(r.Path)
	case r.Use == hls.Asset:
		return c.addAsset(r.Path, size)
	}
	return nil
}

// addAsset adds an interstitial, which is a playlist or a plain video file.
func (c *contents) addAsset(name string, size int64) error {
	start, err := c.dir.read(hls.Range{Ref: hls.Ref{Path: name}, Size: min(size, container.HeadBytes)})
	if err != nil {
		return err
	}
	if isPlaylist(name) || bytes.HasPrefix(start, []byte("#EXTM3U")) {
		return c.addTop(name)
	}
	if err := container.CheckNotPlaceholder(start); err != nil {
		return fmt.Errorf("the interstitial %s is damaged: %w", name, err)
	}
	return nil
}

func (c *contents) readJSON(name string, into any) error {
	text, err := c.dir.readFile(name)
	if err != nil {
		return err
	}
	if err := strictjson.UnmarshalKnown(text, into); err != nil {
		return fmt.Errorf("%s is not the JSON that players expect: %w", name, err)
	}
	return nil
}

func (c *contents) addAssetList(name string) error {
	var list struct {
		Assets []struct {
			URI string `json:"URI" wire:"required"`
		} `json:"ASSETS"`
	}
	if err := c.readJSON(name, &list); err != nil {
		return err
	}
	if list.Assets == nil {
		return fmt.Errorf("%s has no ASSETS, as a list of interstitials must", name)
	}
	for _, asset := range list.Assets {
		ref, err := hls.Resolve(name, asset.URI)
		if err == nil {
			err = c.addResource(name, hls.Resource{Ref: ref, Use: hls.Asset})
		}
		if err != nil && !errors.Is(err, hls.ErrRemote) {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

var numberedFile = regexp.MustCompile(`^(.*?)(\d+)(\.\w+)$`)

// checkBeginning catches a playlist that kept only its last entries, as ffmpeg's do by default.
func (c *contents) checkBeginning(p *hls.Playlist) error {
	if !p.Windowed || len(p.Segments) == 0 || p.Segments[0].Sequence == 0 {
		return nil
	}
	first := p.Segments[0]
	dropped := first.Offset > first.Init.Size && !p.SideTrack && first.Sequence > 1
	if parts := numberedFile.FindStringSubmatch(first.Path); parts != nil && !dropped {
		number, _ := strconv.Atoi(parts[2]) // one too large for an int has no neighbour
		padded := fmt.Sprintf("%s%0*d%s", parts[1], len(parts[2]), number-1, parts[3])
		plain := fmt.Sprintf("%s%d%s", parts[1], number-1, parts[3])
		dropped = slices.ContainsFunc([]string{padded, plain}, func(name string) bool { return c.sizes[name] == 0 && c.dir.has(name) })
	}
	if dropped {
		return fmt.Errorf("%s begins at segment %d (%s), and leaves out earlier ones that are in the package: "+
			"cut it with ffmpeg's -hls_playlist_type vod, or add #EXT-X-PLAYLIST-TYPE:VOD if that is meant", p.Path, first.Sequence, first.Path)
	}
	return nil
}
