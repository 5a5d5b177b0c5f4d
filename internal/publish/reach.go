package publish

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// A limit is what keeps some browsers, or all, from playing a variant. The zero limit is none.
type limit struct {
	reach container.Reach
	cause string
	// announced is set if CODECS tells a player of it, which then takes another variant.
	announced bool
}

// unplayable is the fault of a package whose streams are each whole, and that no browser plays: for its codecs, or
// since its sound and picture begin or end far apart.
type unplayable struct{ error }

func narrower(a, b limit) limit {
	if b.reach > a.reach {
		return b
	}
	return a
}

// checkReach refuses a package that no browser can be relied on to play, and warns of one that only some can.
func (n *inspection) checkReach(top *hls.Playlist) (warnings []string, err error) {
	var limits []limit
	for _, r := range top.Renditions {
		if r.Role == hls.Variant {
			limits = append(limits, n.variantLimit(top, r))
		}
	}
	if len(top.Renditions) == 0 {
		limits = append(limits, n.playlistLimit(top))
	}
	best := slices.MinFunc(limits, func(a, b limit) int { return cmp.Compare(a.reach, b.reach) }).reach
	for _, l := range limits {
		switch {
		case l.reach == container.AllBrowsers:
		case l.reach == container.NoBrowser && (best == container.NoBrowser || !l.announced):
			return nil, unplayable{errors.New(l.cause)}
		case l.reach == container.NoBrowser || best != container.AllBrowsers || !l.announced:
			warnings = append(warnings, l.cause)
		}
	}
	return slices.Compact(warnings), nil
}

// checkMethods refuses encryption for which ExoPlayer gives up on a title, whichever playlist has it.
func (n *inspection) checkMethods() error {
	for _, p := range n.playlists {
		at := slices.IndexFunc(p.Segments, func(s hls.Segment) bool { return s.Key.IsBrowsersOnly() })
		if at >= 0 {
			return fmt.Errorf("%s is encrypted with %s, which ExoPlayer doesn't play: use AES-128, or give --browsers-only if every tablet plays in a browser",
				p.Path, p.Segments[at].Key.Method)
		}
	}
	return nil
}

// playlistsOf gives those that a player may play with a variant, its own first.
func (n *inspection) playlistsOf(top *hls.Playlist, variant hls.Rendition) []*hls.Playlist {
	playlists := []*hls.Playlist{n.byPath[variant.Path]}
	for _, r := range top.Renditions {
		if (r.Role == hls.Audio || r.Role == hls.Video) && slices.Contains(variant.Groups, r.Groups[0]) {
			playlists = append(playlists, n.byPath[r.Path])
		}
	}
	return playlists
}

func (n *inspection) variantLimit(top *hls.Playlist, variant hls.Rendition) (l limit) {
	var held []container.Codec
	for _, p := range n.playlistsOf(top, variant) {
		l = narrower(l, n.playlistLimit(p))
		for _, codecs := range n.codecs[p] {
			for _, c := range codecs {
				if !slices.Contains(held, c) {
					held = append(held, c)
				}
			}
		}
	}
	if variant.Codecs == "" || len(held) == 0 {
		return l
	}
	var named []container.Codec
	for name := range strings.SplitSeq(variant.Codecs, ",") {
		family, details, _ := strings.Cut(strings.TrimSpace(name), ".")
		c, known := container.Named(family)
		if slices.Contains(vagueCodecs, strings.ToLower(family)) && details == "" {
			cause := fmt.Sprintf(`%s is listed with the codec %.20q, which browsers don't know: write it in full, as in "avc1.640028,mp4a.40.2", or leave CODECS out`, variant.Path, name)
			return limit{container.NoBrowser, cause, true}
		}
		if known {
			named = append(named, c)
		}
	}
	l.announced = slices.ContainsFunc(named, func(c container.Codec) bool { return c.Reach >= l.reach })
	return narrower(l, listingLimit(variant, named, held))
}

// vagueCodecs mean nothing to a browser without a profile after them.
var vagueCodecs = []string{"avc1", "avc3", "hvc1", "hev1", "mp4a", "avc", "h264", "h265", "hevc", "aac"}

// listingLimit compares a variant's CODECS with what it holds. Players believe the first.
func listingLimit(variant hls.Rendition, named, held []container.Codec) (l limit) {
	for _, c := range named {
		isHeld := slices.ContainsFunc(held, func(own container.Codec) bool { return own.Picture == c.Picture && own.Reach != container.AllBrowsers })
		if c.Reach != container.AllBrowsers && !isHeld {
			cause := fmt.Sprintf("%s is listed with %s, and doesn't hold it, so browsers pass it over: correct its CODECS", variant.Path, c.Name)
			l = narrower(l, limit{container.NoBrowser, cause, true})
		}
	}
	for _, c := range held {
		isNamed := c.Picture && variant.NamesPicture() || !c.Picture && variant.NamesSound()
		if !isNamed && c.Reach == container.AllBrowsers {
			cause := fmt.Sprintf("the CODECS of %s leave out its %s, so Shaka Player plays without it", variant.Path, kindOf(c))
			l = narrower(l, limit{container.SomeBrowsers, cause, false})
		}
	}
	return l
}

func kindOf(c container.Codec) string {
	if c.Picture {
		return "picture"
	}
	return "sound"
}

// playlistLimit finds the segment that the fewest browsers play. Of its several sounds, one is enough.
func (n *inspection) playlistLimit(p *hls.Playlist) (l limit) {
	for i, codecs := range n.codecs[p] {
		for _, c := range codecs {
			hasBetter := slices.ContainsFunc(codecs, func(other container.Codec) bool { return other.Picture == c.Picture && other.Reach < c.Reach })
			if hasBetter || c.Reach <= l.reach {
				continue
			}
			who := "only some browsers and tablets play"
			if c.Reach == container.NoBrowser {
				who = "browsers can't play"
			}
			l = limit{reach: c.Reach, cause: fmt.Sprintf("the %s of %s is %s (in %s), which %s: encode it as H.264 and AAC, or publish the video file itself",
				kindOf(c), p.Path, c.Name, p.Segments[i].Path, who)}
		}
	}
	return l
}
