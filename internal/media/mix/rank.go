package mix

import (
	"cmp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// Ranks gives each picture's place by its track, from 0 for the largest, whether or not it can be mixed with the others. That is
// its place among the renditions that differ from it only in size, or among the title's sizes of picture if that is lower.
func Ranks(m *title.Manifest, ladders []title.Ladder) map[int]int {
	rungs := slices.DeleteFunc(slices.Concat(ladders...), func(r title.Rung) bool { return r.LastResort })
	if len(ladders) > 1 {
		slices.SortStableFunc(rungs, func(a, b title.Rung) int { return cmp.Compare(b.Bytes, a.Bytes) })
	}
	var areas []int
	for _, r := range rungs {
		areas = append(areas, area(r))
	}
	slices.Sort(areas)
	areas = slices.Compact(areas)

	top, ranks, counts := m.Playlist(m.Entry), map[int]int{}, map[kind]int{}
	for _, r := range rungs {
		var own kind
		var larger int
		if len(ladders) > 1 {
			own = kindOf(m, top, r)
		}
		if len(ladders) > 1 && area(r) > 0 {
			larger = len(areas) - 1 - slices.Index(areas, area(r))
		}
		ranks[r.Track] = max(counts[own], larger)
		counts[own] = ranks[r.Track] + 1
	}
	for _, l := range ladders {
		if last := len(l) - 1; l[last].LastResort {
			ranks[l[last].Track] = ranks[l[last-1].Track] + 1
		}
	}
	return ranks
}

// area is 0 for a picture whose size is not declared.
func area(r title.Rung) int { return display.SizeOf(r.Resolution).Area() }

// kind is what a player chooses a rendition by, apart from its link.
type kind struct {
	speech
	inChunks, codec, videoRange string
}

func kindOf(m *title.Manifest, top *hls.Playlist, of title.Rung) (k kind) {
	media := opening(m, top, of.Playlist)
	if media != nil {
		r := readRung(m, of.Track, media)
		k.speech, k.inChunks = r.speech(top), r.finding.Languages
	}
	at := slices.IndexFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role == hls.Variant && r.Path == of.Playlist })
	if at >= 0 {
		k.codec, _, _ = strings.Cut(strings.Join(codecsThat(top.Renditions[at], hls.Rendition.NamesPicture), ","), ".")
		k.videoRange = top.Renditions[at].VideoRange
	}
	return k
}
