package mix

import (
	"cmp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// LargestOfEachLanguage gives the title without the variants that are known to be only another picture of an earlier one.
func (t *Title) LargestOfEachLanguage() *Title {
	largest := *t
	largest.Variants = nil
	for _, v := range t.Variants {
		if !slices.ContainsFunc(largest.Variants, func(kept *Variant) bool { return t.covers(kept, v) }) {
			largest.Variants = append(largest.Variants, v)
		}
	}
	return &largest
}

// covers reports whether a variant comes with all that is said or written in another. It is false where the manifest doesn't tell.
func (t *Title) covers(v, other *Variant) bool {
	own := t.choicesWith(v)
	for kind, count := range t.choicesWith(other) {
		if own[kind] < count {
			return false
		}
	}
	return v.speaksAs(other)
}

// A choice is a kind of sound or subtitles. Its NAME counts only for want of a language, since it often differs by group.
type choice struct {
	role                      hls.Role
	language, characteristics string
}

// choicesWith counts the most of each kind that any of a variant's groups has. A commentary is a second of its kind.
func (t *Title) choicesWith(v *Variant) map[choice]int {
	most := map[choice]int{}
	for _, r := range t.top.Renditions {
		if r.Role != hls.Variant || !v.has(r.Path) {
			continue
		}
		counts := map[choice]int{}
		for _, a := range t.top.Alternatives {
			if slices.Contains(r.Groups, a.Group) {
				kind := choice{a.Role, cmp.Or(strings.ToLower(a.Language), unnamed.ReplaceAllString(a.Name, "")), a.Characteristics}
				counts[kind]++
				most[kind] = max(most[kind], counts[kind])
			}
		}
	}
	return most
}

// speaksAs compares the sounds in two variants' own chunks.
func (v *Variant) speaksAs(other *Variant) bool {
	own, others := v.rungs[0], other.rungs[0]
	if v.speech != other.speech || own.finding.Languages != others.finding.Languages {
		return false
	}
	return own.finding.Languages != "" || own.isFragmented() && others.isFragmented()
}

// isFragmented reports fMP4, whose languages are in its init sections.
func (r *rung) isFragmented() bool {
	return !slices.ContainsFunc(r.media.Segments, func(s hls.Segment) bool { return r.inits[s.Init].Format != container.MP4 })
}
