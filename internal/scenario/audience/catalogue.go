// Package audience makes up a catalogue of titles, and the viewing of passengers.
package audience

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/scenario"
)

// The size of the real city's catalogue.
const (
	ReferenceTitles = 8000
	ReferenceChunks = 1111
)

// What we expect of a real audience: the share of views that begin in mid-title, and a Taste's ForecastError.
const (
	StreetResumed       = 0.3
	StreetForecastError = 0.6
)

// plateauShare of the titles are about as popular as the first: the offset of a Zipf-Mandelbrot law.
const plateauShare = 0.008

// Taste describes a catalogue to make up.
type Taste struct {
	Titles int
	// Chunks is the mean length of a title.
	Chunks int
	// Zipf is the exponent by which popularity falls with rank.
	Zipf float64
	// ForecastError is the standard deviation of the logarithm of forecast / true popularity.
	ForecastError float64
	// Turnover is the share of titles that retire with the release. As many new ones arrive.
	Turnover float64
	// Novelty is how many times more popular a new title is than an old one.
	Novelty float64
}

// DefaultTaste gives a catalogue like the real city's, with fewer titles for fewer access points.
func DefaultTaste(aps int) Taste {
	return Taste{Titles: min(max(aps*2/3, 20), ReferenceTitles), Chunks: ReferenceChunks, Zipf: 1.045, ForecastError: 0.3, Novelty: 1}
}

// Catalogue is the titles, and how popular each really is.
type Catalogue struct {
	Titles     []scenario.Title
	popularity []float64
	// earlier, if not nil, is the popularity before the release.
	earlier []float64
}

// NewCatalogue makes up a catalogue.
func NewCatalogue(taste Taste, seed draw.Seed) Catalogue {
	r := seed.For("catalogue").Rand()
	leaving := int(math.Round(taste.Turnover * float64(taste.Titles)))
	var c Catalogue
	for i, rank := range r.Perm(taste.Titles + leaving) {
		plateau := 1 + plateauShare*float64(taste.Titles)
		popularity := 1e5 * math.Pow(plateau/(plateau+float64(rank)), taste.Zipf)
		if i >= taste.Titles {
			popularity *= taste.Novelty
		}
		title := taste.title(i, popularity, r)
		if i < leaving {
			title.Status = scenario.StatusRetiring
		} else if i >= taste.Titles {
			title.Status = scenario.StatusNew
		}
		c.Titles, c.popularity = append(c.Titles, title), append(c.popularity, popularity)
	}
	return c
}

func (t Taste) title(number int, popularity float64, r *rand.Rand) scenario.Title {
	return scenario.Title{
		Name:     fmt.Sprint("t", number),
		Chunks:   max(1, int32(math.Round(float64(t.Chunks)*(0.6+0.8*r.Float64())))),
		Forecast: math.Round(100*popularity*math.Exp(t.ForecastError*r.NormFloat64())) / 100,
		Status:   scenario.StatusLive,
	}
}

// Next gives the catalogue of the following night, which is the given one, counted from 1. The last release's
// titles lose their novelty with the new release, and as many older ones retire. The new titles take the rows
// of those that have left, so a title that stays keeps its row, and one night's placement fits the next.
func (c Catalogue) Next(taste Taste, night int, seed draw.Seed) Catalogue {
	r := seed.For("nights").Item(night).Rand()
	next := Catalogue{Titles: slices.Clone(c.Titles), popularity: slices.Clone(c.popularity), earlier: c.popularity}
	var older []int
	arriving := 0
	for i := range next.Titles {
		title := &next.Titles[i]
		title.Recent = title.Status == scenario.StatusNew
		switch title.Status {
		case scenario.StatusRetiring:
			next.popularity[i] *= taste.Novelty
			*title = taste.title((night-1)*len(c.Titles)+i, next.popularity[i], r)
			title.Status = scenario.StatusNew
			arriving++
		case scenario.StatusNew:
			next.popularity[i] /= taste.Novelty
			title.Forecast /= taste.Novelty
			title.Status = scenario.StatusLive
		case scenario.StatusLive:
			older = append(older, i)
		}
	}
	for _, n := range r.Perm(len(older))[:min(arriving, len(older))] {
		next.Titles[older[n]].Status = scenario.StatusRetiring
	}
	return next
}

// CatalogueOf returns the catalogue in which the titles' forecasts are true.
func CatalogueOf(titles []scenario.Title) (Catalogue, error) {
	c := Catalogue{Titles: titles}
	for _, title := range titles {
		c.popularity = append(c.popularity, title.Forecast)
	}
	if !slices.ContainsFunc(titles, func(t scenario.Title) bool { return t.Status != scenario.StatusNew && t.Forecast > 0 }) {
		return Catalogue{}, errors.New("no live title has a forecast above 0")
	}
	return c, nil
}

// surprises gives a popularity that only the few least expected of the live titles have.
func (c Catalogue) surprises() []float64 {
	const hits = 5
	popularity, found := make([]float64, len(c.Titles)), 0
	for _, title := range slices.Backward(ranking.Of(c.popularity)) {
		if c.Titles[title].Status == scenario.StatusLive && found < hits {
			popularity[title] = 1
			found++
		}
	}
	return popularity
}

// choices holds the titles that a passenger may choose before and after the release.
type choices struct{ before, after draw.Urn }

func (c Catalogue) choices(popularity []float64) choices {
	without := func(status scenario.Status) draw.Urn {
		return draw.NewUrn(len(c.Titles), func(i int) float64 {
			if c.Titles[i].Status == status {
				return 0
			}
			return popularity[i]
		})
	}
	return choices{before: without(scenario.StatusNew), after: without(scenario.StatusRetiring)}
}
