package demo

import (
	"slices"

	"velmora.example/roadside.git/internal/scenario"
)

// usualCut comes early, before the tablet has collected most of the clip. It leaves the
// clip's second half to show the picture coming back.
var usualCut = span{From: 6, To: 70}

// crowdedCellular is what the cut leaves of cellular, as everyone falls back on it. That is under half
// of the full rendition's bitrate.
const crowdedCellular = 0.2

type span struct {
	From float32 `json:"from"`
	To   float32 `json:"to"`
}

// A powerCut is played to one ride alone, so that pages don't disturb each other or the town's score.
type powerCut struct {
	span
	// Dark lists the access points that the vehicle passes meanwhile.
	Dark []int32 `json:"dark"`
}

// throughCut gives a vehicle's contacts with no Wi-Fi for some time, and crowded cellular until the first after that.
func throughCut(contacts []scenario.Contact, dark span) (left []scenario.Contact, cut powerCut) {
	cut = powerCut{span: dark, Dark: []int32{}}
	for _, c := range contacts {
		if c.Enter < dark.To && c.Leave > dark.From && !slices.Contains(cut.Dark, c.AP) {
			cut.Dark = append(cut.Dark, c.AP)
		}
		if c.Enter < dark.From {
			left = append(left, scenario.Contact{AP: c.AP, Enter: c.Enter, Leave: min(c.Leave, dark.From), CellularFade: 1 - crowdedCellular})
		}
		if c.Leave > dark.To {
			left = append(left, scenario.Contact{AP: c.AP, Enter: max(c.Enter, dark.To), Leave: c.Leave})
		}
	}
	return left, cut
}
