package fleet

import (
	"fmt"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/plan"
)

// A tablet reports a view under the rung that fills its player's screen, in the codec that it was given. A title by itself
// has too few views to tell what nobody is given, and a new one has none. So titles with the same sizes and codecs, which is
// their menu, are counted together. A track that is left out of a plan is still relayed. journal/screens.md has the gain.
const (
	// A menu's views count once there are enoughViews. A title's own outweigh them from ownViews.
	enoughViews, ownViews = 100, 20
	// A picture that is full size for under rareShare of a title's views is not placed for them.
	rareShare = 0.02
	// A rung is placed on all roads, and not only those that jam, if it is full size for leadShare as many views as its ladder's commonest.
	leadShare = 1.0 / 3
)

// widestScreen gives one that no tablet's central setting exceeds, or zero if some have none.
func (s deviceSettings) widestScreen() display.Size {
	widest, isSet := device.Screen.In(s.values(true, ""))
	for _, values := range s.groups() {
		if own, _ := device.Screen.In(values); isSet {
			widest = widest.Around(own)
		}
	}
	return widest
}

// A menu is a title's pictures.
type menu struct {
	tracks []origin.Track
	// ladders has the positions of each one's rungs, largest first.
	ladders [][]int
	// full gives for each rung the one that is full size in its place: the best of its size, within the central screen.
	full map[int]int
	// key is the same for titles whose rungs, in the order of ladders, stand for each other.
	key string
}

func menuOf(title *origin.Listing, screen display.Size) menu {
	m, codecs := menu{tracks: title.Tracks, full: map[int]int{}}, map[string]bool{}
	for lead, largest := range title.Tracks {
		if largest.Largest != lead || largest.Picture.Area() == 0 {
			continue
		}
		var ladder []int
		var sizes []display.Size
		for position, track := range title.Tracks {
			if track.Largest == lead && !track.LastResort {
				ladder, sizes = append(ladder, position), append(sizes, track.Picture)
			}
		}
		slices.SortStableFunc(ladder, func(a, b int) int { return int(title.Tracks[b].Bytes - title.Tracks[a].Bytes) })
		for _, position := range ladder {
			own := title.Tracks[position].Picture
			m.full[position] = ladder[slices.IndexFunc(ladder, func(other int) bool {
				size := title.Tracks[other].Picture
				return size.Area() <= own.Area() && !size.Exceeds(screen, sizes)
			})]
			m.key += fmt.Sprint(math.Round(4*math.Log2(float64(own.Long()))), " ") // Films differ in their shapes.
		}
		m.ladders, m.key = append(m.ladders, ladder), m.key+string(largest.Codec)+","
		kind := fmt.Sprint(largest.Codec, largest.Picture)
		if codecs[kind] { // Its ladders differ in something else, such as their language.
			m.key += title.Name
		}
		codecs[kind] = true
	}
	return m
}

// fold gives figures by position as they are once each rung's is counted for the one that is full size in its place.
func (m menu) fold(figure func(position int) float64) (folded []float64, total float64) {
	folded = make([]float64, len(m.tracks))
	for _, position := range slices.Concat(m.ladders...) {
		folded[m.full[position]] += figure(position)
		total += figure(position)
	}
	return folded, total
}

// audience knows which pictures the fleet's players are given.
type audience struct {
	screen display.Size
	// views are by a menu's key, and then in the order of its rungs.
	views map[string][]float64
}

func audienceOf(titles []origin.Listing, viewed map[string]popularity, screen display.Size) audience {
	a := audience{screen, map[string][]float64{}}
	for i := range titles {
		m := menuOf(&titles[i], screen)
		rungs := slices.Concat(m.ladders...)
		if a.views[m.key] == nil {
			a.views[m.key] = make([]float64, len(rungs))
		}
		for at, position := range rungs {
			a.views[m.key][at] += viewed[titles[i].Name].reported(position)
		}
	}
	return a
}

// given has, by position, the share of the title's views for which each picture is full size, and the views so reported.
func (a audience) given(m menu, viewed popularity) (shares, reported []float64) {
	declared := make([]float64, len(m.tracks))
	for _, track := range m.tracks {
		declared[track.Largest] = min(declared[track.Largest]+track.Share, 1)
	}
	rungs := slices.Concat(m.ladders...)
	shares, allShares := m.fold(func(position int) float64 { return declared[position] })
	reported, own := m.fold(viewed.reported)
	pooled, all := m.fold(func(position int) float64 { return a.views[m.key][slices.Index(rungs, position)] })
	if all < enoughViews {
		return shares, reported
	}
	for _, position := range rungs {
		part := (reported[position] + ownViews*pooled[position]/all) / (own + ownViews)
		if part < rareShare {
			part = 0
		}
		shares[position], reported[position] = part*allShares, part*own
	}
	return shares, reported
}

// tracksToPlace makes a ladder of each rung that is often full size and those below it. It leaves out the rungs above all that are given.
func (a audience) tracksToPlace(title *origin.Listing, forecast float64, viewed popularity, longestExposure float64) []plan.Track {
	m, tracks := menuOf(title, a.screen), slices.Clone(title.Tracks)
	shares, reported := a.given(m, viewed)
	isGiven := func(position int) bool { return shares[position]+reported[position] > 0 }
	if !slices.ContainsFunc(slices.Concat(m.ladders...), isGiven) {
		return tracksToPlace(tracks, forecast, viewed, longestExposure)
	}
	counts, unwanted := make([]float64, len(tracks)), make([]bool, len(tracks))
	copy(counts, viewed.Tracks)
	for _, ladder := range m.ladders {
		commonest, lead, isLed := 0.0, ladder[0], false
		for _, position := range ladder {
			commonest = max(commonest, shares[position])
		}
		for _, position := range ladder {
			isCommon := shares[position] > 0 && shares[position] >= leadShare*commonest || commonest == 0 && !isLed && isGiven(position)
			if isCommon || !isLed {
				lead = position
			}
			isLed = isLed || isCommon
			tracks[position].Largest, tracks[position].Share, counts[position] = lead, shares[position], reported[position]
			unwanted[position] = !isLed && !isGiven(position)
		}
		for position, track := range title.Tracks {
			if track.LastResort && track.Largest == ladder[0] {
				tracks[position].Largest, unwanted[position] = lead, !isLed
			}
		}
	}
	viewed.Tracks = counts
	var wanted []plan.Track
	for position, track := range tracksToPlace(tracks, forecast, viewed, longestExposure) {
		if !unwanted[position] {
			wanted = append(wanted, track)
		}
	}
	return wanted
}
