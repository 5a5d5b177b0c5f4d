package mix

import (
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/title"
)

// firstNeedy gives the first chunk that needs an earlier one's parameter sets, or -1.
func (r *examined) firstNeedy() int {
	var earlier container.Succession
	for i, c := range r.codings {
		if i > 0 && r.media.Segments[i].Init != r.media.Segments[i-1].Init {
			earlier = container.Succession{}
		}
		if !earlier.StandsAlone(c) {
			return i
		}
	}
	return -1
}

// MayGarble reports a title whose chunks a tablet gives their parameter sets again, though nobody has followed those.
func MayGarble(m *title.Manifest) bool {
	if m.SetsFollowed {
		return false
	}
	top := m.Playlist(m.Entry)
	return slices.ContainsFunc(m.Ladders(), func(l title.Ladder) bool {
		if len(l) == 1 {
			return false
		}
		media := opening(m, top, l[0].Playlist)
		if media == nil {
			return false
		}
		for _, section := range readRung(m, l[0].Track, media).inits {
			if section.HasParameterSets() {
				return true
			}
		}
		return false
	})
}

// ExamineAgain is Examine for a published title. One rendition may have a last resort by then.
func ExamineAgain(m *title.Manifest) *Examiner { return examineAll(m, m.Renditions()) }

// Amend gives that title's manifest the findings, and reports true, unless its own are as good.
func (e *Examiner) Amend(m *title.Manifest) bool {
	isSpoilt := slices.ContainsFunc(e.renditions, func(r *examined) bool { return r.firstNeedy() >= 0 })
	if !isSpoilt && (len(e.renditions) < 2 || IsExamined(m)) {
		return false
	}
	m.Findings, m.SetsFollowed = e.Findings(), true
	for i, f := range m.Findings {
		endsItsLadder := func(t title.Track) bool { return t.LastResortOf != nil && *t.LastResortOf == f.Track }
		if isSpoilt && slices.ContainsFunc(m.Tracks, endsItsLadder) {
			m.Findings[i].SpoiltLastResort, m.Lack = true, title.LackMixing
		}
	}
	return true
}
