package mix

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// A player is shown only what it has a use for: no picture larger than fills its screen, and of the codecs that it decodes
// well the one that takes the fewest bytes. Sizes and codecs are as the playlist declares them. journal/screens.md has the reasons.

const (
	// sameArea lets sizes that are rounded to whole blocks pass for one.
	sameArea = 0.95
	// A ladder whose smallest rung takes over deepEnough times the bytes of another's would stall where that plays.
	deepEnough = 2
)

// Fitted gives a ladder without the rungs that are too large for a screen.
func Fitted(ladder title.Ladder, screen display.Size) title.Ladder {
	var sizes []display.Size
	for _, r := range ladder {
		sizes = append(sizes, display.SizeOf(r.Resolution))
	}
	if sizes[0].Area() == 0 {
		return ladder
	}
	return slices.DeleteFunc(slices.Clone(ladder), func(r title.Rung) bool { return display.SizeOf(r.Resolution).Exceeds(screen, sizes) })
}

// On gives the title as a screen gets it. Each variant keeps its position, and has the playlist of the rung that fills the screen.
func (t *Title) On(screen display.Size) *Title {
	if t == nil || screen.Area() == 0 {
		return t
	}
	fitted := *t
	fitted.Variants = nil
	for _, v := range t.Variants {
		fitted.Variants = append(fitted.Variants, v.on(screen))
	}
	return &fitted
}

func (v *Variant) on(screen display.Size) *Variant {
	kept := Fitted(v.ladder, screen)
	if len(kept) == len(v.ladder) {
		return v
	}
	isTooLarge := func(r *rung) bool {
		return !slices.ContainsFunc(kept, func(of title.Rung) bool { return of.Track == r.track })
	}
	own := *v
	own.rungs, own.listed = slices.DeleteFunc(slices.Clone(v.rungs), isTooLarge), slices.DeleteFunc(slices.Clone(v.listed), isTooLarge)
	own.keys = nil
	own.findKeys()
	return &own
}

// content is what a passenger gets of a variant, apart from the size and the codec of its picture. It is only for comparing.
type content struct {
	speech
	inChunks, videoRange, sides string
}

// contentOf takes some of one variant's listings.
func (t *Title) contentOf(listings ...listing) content {
	var sides []string
	for _, l := range listings {
		sides = append(sides, aacKind.ReplaceAllString(strings.ToLower(strings.Join(soundCodecs(l.Rendition), ",")), "aac"))
		for _, a := range t.top.Alternatives {
			if slices.Contains(l.Groups, a.Group) {
				sides = append(sides, fmt.Sprintf("%s %q %q", a.Role, a.Language, unnamed.ReplaceAllString(a.Name, "")))
			}
		}
	}
	slices.Sort(sides)
	v := t.Variants[listings[0].variant]
	return content{v.speech, v.rungs[0].finding.Languages, cmp.Or(listings[0].VideoRange, "SDR"), strings.Join(slices.Compact(sides), "\n")}
}

// An option is a variant as one screen would get it.
type option struct {
	*Variant
	content
	codec display.Codec
	// size and rate are those of the largest rung that it would get, and leastRate is that of the smallest that is listed.
	size            display.Size
	rate, leastRate float64
}

func (t *Title) options(screen display.Size) (options []option) {
	listings := t.listings(t.top.Lines())
	for i, v := range t.Variants {
		own := slices.DeleteFunc(slices.Clone(listings), func(l listing) bool { return l.variant != i })
		if len(own) == 0 {
			return nil
		}
		full := Fitted(v.ladder, screen)[0]
		options = append(options, option{
			Variant: v, content: t.contentOf(own...), codec: v.codec,
			size: display.SizeOf(full.Resolution), rate: t.rates[full.Playlist], leastRate: t.rates[v.listed[len(v.listed)-1].media.Path],
		})
	}
	return options
}

// For gives a title that is On a player's screen without the variants that it has no use for. Each language keeps one, and so does each
// sound and range that it can decode. Those in its own codecs come first.
func (t *Title) For(p display.Player) *Title {
	if len(t.Variants) == 1 {
		return t
	}
	p.Codecs = t.safest(p.Codecs)
	options := t.options(p.Screen)
	options = without(options, func(o, other option) bool {
		return o.codec == other.codec && o.size.Exceeds(p.Screen, []display.Size{other.size})
	})
	// What a browser decodes under DRM is for its key system to say.
	isProtected := slices.ContainsFunc(t.Variants, func(v *Variant) bool { return len(v.rungs[0].keyIDs()) > 0 })
	shown := *t
	shown.Variants = nil
	for _, o := range options {
		alike := slices.DeleteFunc(slices.Clone(options), func(other option) bool { return other.content != o.content })
		if chosen := thriftiest(alike, p); isProtected || chosen == "" || chosen == o.codec {
			shown.Variants = append(shown.Variants, o.Variant)
		}
	}
	if len(shown.Variants) == 0 {
		return t
	}
	if !isProtected {
		shown.preferCodecs(p.Codecs)
	}
	return &shown
}

// safest leaves out those of a player's codecs that the title misspells, if it has another of them.
func (t *Title) safest(codecs []display.Codec) []display.Codec {
	safe := slices.DeleteFunc(slices.Clone(codecs), func(c display.Codec) bool {
		return !slices.ContainsFunc(t.Variants, func(v *Variant) bool { return v.codec == c }) ||
			slices.ContainsFunc(t.top.Renditions, func(r hls.Rendition) bool { return display.CodecOf(r.Codecs) == c && display.IsMisspelt(r.Codecs) })
	})
	if len(safe) == 0 {
		return codecs
	}
	return safe
}

// preferCodecs keeps a variant in another known codec only for a language that those lack.
func (t *Title) preferCodecs(codecs []display.Codec) {
	isOwn := func(v *Variant) bool { return slices.Contains(codecs, v.codec) }
	own := slices.DeleteFunc(slices.Clone(t.Variants), func(v *Variant) bool { return !isOwn(v) })
	others := slices.DeleteFunc(t.Variants, func(v *Variant) bool {
		return isOwn(v) || v.codec != "" && slices.ContainsFunc(own, func(o *Variant) bool { return t.covers(o, v) })
	})
	t.Variants = append(own, others...)
}

// without leaves out each option that loses to another with the same content.
func without(options []option, losesTo func(o, other option) bool) []option {
	return slices.DeleteFunc(slices.Clone(options), func(o option) bool {
		return slices.ContainsFunc(options, func(other option) bool { return other.content == o.content && losesTo(o, other) })
	})
}

// thriftiest gives the codec for a player among options with one content, or "" if that is left to the player.
func thriftiest(options []option, p display.Player) display.Codec {
	var best []option // of each codec, with the least rate of any
	for _, o := range options {
		at := slices.IndexFunc(best, func(other option) bool { return other.codec == o.codec })
		switch {
		case o.codec == "" || o.size.Area() == 0:
			return ""
		case !slices.Contains(p.Codecs, o.codec):
		case at < 0:
			best = append(best, o)
		default:
			best[at].leastRate = min(best[at].leastRate, o.leastRate)
		}
	}
	best = without(best, func(o, other option) bool {
		return !o.size.Fills(p.Screen) && float64(o.size.Area()) < sameArea*float64(other.size.Area())
	})
	best = without(best, func(o, other option) bool { return o.leastRate > deepEnough*other.leastRate })
	if len(best) == 0 {
		return ""
	}
	return slices.MinFunc(best, func(a, b option) int { return cmp.Compare(a.rate, b.rate) }).codec
}

// HasChoice reports variants among which a player chooses by its link. It picks a codec once, by what it can decode.
func (t *Title) HasChoice() bool {
	families := map[string]bool{}
	for _, v := range t.Variants {
		families[v.codec.Family()] = true
	}
	return len(t.Variants) > 1 && (families[""] || len(families) < len(t.Variants))
}

// PublishedFor gives the published entry playlist without the variants that are too large for a screen.
func (t *Title) PublishedFor(screen display.Size) []byte {
	text := t.top.Lines()
	listings := slices.DeleteFunc(t.listings(text), func(l listing) bool { return l.variant < 0 })
	dropped := map[int]bool{}
	for _, l := range listings {
		servesAsWell := func(other listing) bool {
			return display.SizeOf(l.Resolution).Exceeds(screen, []display.Size{display.SizeOf(other.Resolution)}) &&
				display.CodecOf(l.Codecs) == display.CodecOf(other.Codecs) && t.contentOf(l) == t.contentOf(other)
		}
		if slices.ContainsFunc(listings, servesAsWell) {
			dropped[l.tagAt], dropped[l.uriAt] = true, true
		}
	}
	if len(dropped) == 0 {
		return t.top.StrictText()
	}
	return joinKept(text, dropped)
}

// CodecOf gives the one that an entry playlist declares for a rung.
func CodecOf(top *hls.Playlist, r title.Rung) display.Codec {
	at := slices.IndexFunc(top.Renditions, func(v hls.Rendition) bool { return v.Role == hls.Variant && v.Path == r.Playlist })
	if at < 0 {
		return ""
	}
	return display.CodecOf(top.Renditions[at].Codecs)
}
