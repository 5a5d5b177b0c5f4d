package mix

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

// Two groups are rivals if they have the same sounds in one codec, at rates that can't be mixed, as HE-AAC and plain AAC.
// Only the player can change between those. It judges the link by the picture, whose rung the tablet has chosen. So each
// is listed with the least that it needs, and the player takes the good sound unless the picture is at its smallest.

// WithBestSound gives the title without the cheaper of any rivals.
func (t *Title) WithBestSound() *Title {
	best := *t
	best.onlyBestSound = true
	return &best
}

// HasRivals reports a title whose player has sounds to choose from by the link.
func (t *Title) HasRivals() bool {
	listings := t.listings(t.top.Lines())
	return !t.onlyBestSound && slices.ContainsFunc(listings, func(l listing) bool {
		return slices.ContainsFunc(listings, func(other listing) bool { return t.areRivals(l, other) })
	})
}

var bandwidthAttribute = regexp.MustCompile(`([:,]\s*(?:AVERAGE-)?BANDWIDTH=)\d+`)

// settleRivals changes the lines of the listings that are kept.
func (t *Title) settleRivals(text []string, dropped map[int]bool, kept []listing) {
	for _, l := range kept {
		rivals := slices.DeleteFunc(slices.Clone(kept), func(other listing) bool { return !t.areRivals(l, other) })
		isBetter := func(other listing) bool { return t.soundRate(other) > t.soundRate(l) }
		switch {
		case len(rivals) == 0:
		case t.onlyBestSound:
			dropped[l.tagAt] = slices.ContainsFunc(rivals, isBetter)
			dropped[l.uriAt] = dropped[l.tagAt]
		default:
			rungs := t.Variants[l.variant].listed
			least := 8 * (t.rates[rungs[len(rungs)-1].media.Path] + t.soundRate(l))
			text[l.tagAt] = bandwidthAttribute.ReplaceAllString(text[l.tagAt], fmt.Sprintf("${1}%.0f", least))
		}
	}
}

func (t *Title) areRivals(a, b listing) bool {
	own, others := t.soundsOf(a), t.soundsOf(b)
	lacksCounterpart := func(sound hls.Alternative) bool {
		return !slices.ContainsFunc(others, func(other hls.Alternative) bool { return isSameSound(t.top, sound, other) })
	}
	haveSameSounds := len(own) > 0 && len(own) == len(others) && !slices.ContainsFunc(own, lacksCounterpart)
	return a.variant == b.variant && haveSameSounds && a.soundFamily() == b.soundFamily() && t.soundRate(a) != t.soundRate(b)
}

func (t *Title) soundsOf(l listing) []hls.Alternative {
	return slices.DeleteFunc(slices.Clone(t.top.Alternatives), func(a hls.Alternative) bool {
		return a.Role != hls.Audio || !slices.Contains(l.Groups, a.Group)
	})
}

// soundRate is that of the listing's largest sound, in bytes a second.
func (t *Title) soundRate(l listing) (rate float64) {
	for _, a := range t.soundsOf(l) {
		rate = max(rate, t.rates[t.servedAs(a.Path)])
	}
	return rate
}

// soundFamily is the same for codecs that need one decoder. A listing that names none is taken to be in its own.
func (l listing) soundFamily() string {
	codecs := strings.ToLower(strings.Join(soundCodecs(l.Rendition), ","))
	if codecs == "" {
		return l.tag
	}
	return aacKind.ReplaceAllString(codecs, "aac")
}

// aacKind matches plain AAC and both versions of HE-AAC.
var aacKind = regexp.MustCompile(`mp4a\.40\.0?(2|5|29)\b`)
