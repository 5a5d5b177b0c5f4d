package dash

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

// Entry is the path of the playlist that lists the others.
const Entry = "dash.m3u8"

const webVTT = "text/vtt"

// OtherForm is the fault of DASH that may be whole, but is in a form that HLS can't carry. It alone may be cut instead.
type OtherForm struct{ error }

type converter struct {
	files Files
	made  map[string][]byte
	// Each kind is sorted by falling bandwidth within its sets.
	pictures, sounds, texts []*stream
	// playlists has each stream's.
	playlists map[*stream]string
}

// AsHLS gives the files, by their paths, that make an HLS package of the manifest's folder. Thumbnails and streams
// for fast play are left out. So are subtitles that HLS can't carry, if leaveOutText is set.
func (m Manifest) AsHLS(files Files, leaveOutText bool) (map[string][]byte, error) {
	err := m.Check()
	if err != nil {
		return nil, err
	}
	c := &converter{files: files, made: map[string][]byte{}, playlists: map[*stream]string{}}
	streams := m.Streams()
	slices.SortStableFunc(streams, func(a, b Representation) int {
		sets := m.Periods[0].Sets
		return cmp.Or(cmp.Compare(slices.Index(sets, a.Set), slices.Index(sets, b.Set)), cmp.Compare(whole(b.Bandwidth), whole(a.Bandwidth)))
	})
	for _, r := range streams {
		err := c.add(m, r, leaveOutText)
		if err != nil {
			return nil, r.blame(err)
		}
	}
	err = c.check(m.Seconds())
	if err != nil {
		return nil, err
	}
	c.addTop()
	return c.made, nil
}

func (c *converter) add(m Manifest, r Representation, leaveOutText bool) error {
	var kind *[]*stream
	var name string
	switch {
	case r.isPreview():
		return nil
	case r.MediaType == "video/mp4":
		kind, name = &c.pictures, "picture"
	case r.MediaType == "audio/mp4":
		kind, name = &c.sounds, "sound"
	case r.MediaType == webVTT || strings.HasPrefix(r.Codecs, "stpp"):
		kind, name = &c.texts, "subtitles"
	case r.IsText() && leaveOutText:
		return nil
	case r.IsText():
		return OtherForm{errors.New("its subtitles are neither WebVTT files nor TTML in MP4: give --leave-out subtitles")}
	default:
		return OtherForm{fmt.Errorf("it is %.40q, and not CMAF", r.MediaType)}
	}
	s, err := m.find(r, c.files)
	if err == nil && r.MediaType != webVTT {
		err = s.readInit(c.files)
	}
	if err != nil {
		return err
	}
	*kind = append(*kind, s)
	name = fmt.Sprint(name, len(*kind))
	c.playlists[s] = name + ".m3u8"
	return c.addPlaylist(s, name)
}

func (c *converter) write(name string, lines []string) {
	c.made[name] = []byte(strings.Join(lines, "\n") + "\n")
}

// check refuses what HLS would play as another film.
func (c *converter) check(seconds float64) error {
	if len(c.pictures) == 0 {
		return errors.New("it has no picture")
	}
	for _, s := range slices.Concat(c.pictures, c.sounds) {
		err := s.checkSpan(c.files, seconds)
		if err != nil {
			return s.blame(err)
		}
	}
	first := c.pictures[0]
	for _, s := range c.pictures {
		if s.Set != first.Set && !s.isSamePictureAs(first) {
			return OtherForm{fmt.Errorf("representations %.40q and %.40q may be two pictures: if they are one, put them into one adaptation set", first.ID, s.ID)}
		}
	}
	return nil
}

// isSamePictureAs reports whether the manifest shows why one picture would be in two sets: DASH parts codecs and keys.
func (s *stream) isSamePictureAs(other *stream) bool {
	isParted := s.codec() != other.codec() || s.keyID() != other.keyID() || hasScheme(s.Set.Supplemental, "adaptation-set-switching:2016")
	return isParted && s.role() == other.role() && slices.Equal(s.Set.Viewpoints, other.Set.Viewpoints)
}

func (s *stream) codec() string {
	name, _, _ := strings.Cut(s.Codecs, ".")
	return name
}

func (s *stream) keyID() (id string) {
	for _, d := range s.Protection {
		id = cmp.Or(id, d.KeyID)
	}
	return id
}

func partition[K comparable](streams []*stream, key func(*stream) K) (parts [][]*stream) {
	for _, s := range streams {
		at := slices.IndexFunc(parts, func(part []*stream) bool { return key(part[0]) == key(s) })
		if at < 0 {
			at, parts = len(parts), append(parts, nil)
		}
		parts[at] = append(parts[at], s)
	}
	return parts
}

// addTop lists every picture with every group of sound.
func (c *converter) addTop() {
	lines := []string{"#EXTM3U", "#EXT-X-INDEPENDENT-SEGMENTS"}
	groups := c.soundGroups()
	if len(groups) == 0 {
		groups = [][]*stream{nil}
	}
	for i, sounds := range groups {
		group := fmt.Sprint("sound", i+1)
		for _, picture := range c.pictures {
			lines = append(lines, c.variantTag(picture, group, sounds), c.playlists[picture])
		}
		lines = append(lines, c.groupTags(hls.Audio, group, sounds)...)
	}
	c.write(Entry, append(lines, c.groupTags(hls.Subtitles, "subtitles", c.texts)...))
}

func (c *converter) variantTag(picture *stream, group string, sounds []*stream) string {
	codecs, soundBits := []string{picture.Codecs}, int64(0)
	for _, s := range sounds {
		soundBits = max(soundBits, whole(s.Bandwidth))
		if !slices.Contains(codecs, s.Codecs) {
			codecs = append(codecs, s.Codecs)
		}
	}
	if slices.ContainsFunc(c.texts, func(s *stream) bool { return s.MediaType != webVTT }) {
		codecs = append(codecs, "stpp.ttml.im1t")
	}
	tag := fmt.Sprint("#EXT-X-STREAM-INF:BANDWIDTH=", whole(picture.Bandwidth)+soundBits)
	if !slices.Contains(codecs, "") {
		tag += `,CODECS="` + hls.Quotable(strings.Join(codecs, ",")) + `"`
	}
	if whole(picture.Width) > 0 && whole(picture.Height) > 0 {
		tag += fmt.Sprintf(",RESOLUTION=%dx%d", whole(picture.Width), whole(picture.Height))
	}
	if len(sounds) > 0 {
		tag += `,AUDIO="` + group + `"`
	}
	if len(c.texts) > 0 {
		tag += `,SUBTITLES="subtitles"`
	}
	return tag
}

func (c *converter) groupTags(role hls.Role, group string, members []*stream) (tags []string) {
	labels := hls.Labels{}
	for _, s := range members {
		name := cmp.Or(hls.Quotable(s.Set.Label), hls.Quotable(hls.Language(s.Set.Language)+" "+s.role()), strings.ToLower(string(role)))
		tag := fmt.Sprintf(`#EXT-X-MEDIA:TYPE=%s,GROUP-ID="%s",%s,URI="%s"`, role, group, labels.Next(name, s.Set.Language), c.playlists[s])
		switch {
		case role == hls.Audio && s == c.defaultOf(members):
			tag += ",DEFAULT=YES,AUTOSELECT=YES"
		case role == hls.Subtitles && s.IsForced():
			tag += ",FORCED=YES,AUTOSELECT=YES"
		case s.role() == "":
			tag += ",AUTOSELECT=YES"
		}
		if role == hls.Audio && s.role() == description {
			tag += hls.Described
		}
		if role == hls.Audio && s.role() == "commentary" {
			tag += hls.Commentary
		}
		tags = append(tags, tag)
	}
	return tags
}
