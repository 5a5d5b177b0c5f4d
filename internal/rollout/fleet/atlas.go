package fleet

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/atlas"
)

// atlasEvery is the time between looks at whether the sites have changed. A run of registrations
// then makes a few atlases, and not one each.
const atlasEvery = 2 * time.Second

// atlasUpdater returns the chore that keeps the tablets' atlas up with the roster.
func (g *geography) atlasUpdater() func() error {
	var drawn []atlas.Site
	return func() error {
		sites := g.state.currentRoster().sites()
		if slices.Equal(sites, drawn) {
			return nil
		}
		g.archive.writing.Lock()
		defer g.archive.writing.Unlock()
		lines, err := getOrDoWithout[[]fleetapi.Line](g.archive, g.archive.currentSettings().Lines)
		if err != nil {
			return err
		}
		encoded, _, err := drawAtlas(sites, lines)
		if err != nil {
			return err
		}
		if err := g.saveAtlas(g.archive.saveSettings, encoded, g.archive.currentSettings()); err != nil {
			return err
		}
		drawn = sites
		return nil
	}
}

// sites leaves out access points that are retired, or were registered with no position.
func (r *roster) sites() (sites []atlas.Site) {
	for ap, m := range r.members {
		at := geo.Position{Lon: m.Lon, Lat: m.Lat}
		if !m.Retired && at != (geo.Position{}) {
			sites = append(sites, atlas.Site{AP: int32(ap), Position: at})
		}
	}
	return sites
}

// setLines replaces the timetable's lines.
func (g *geography) setLines(ctx context.Context, lines []fleetapi.Line) (fleetapi.LinesSet, error) {
	g.archive.writing.Lock()
	defer g.archive.writing.Unlock()
	s := g.archive.currentSettings()
	drawn, summary, err := drawAtlas(g.state.currentRoster().sites(), lines)
	if err != nil {
		return summary, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = putSetting(g.archive, &s, settingLines, lines)
	if err != nil {
		return summary, err
	}
	return summary, g.saveAtlas(g.archive.endingWith(ctx, summary), drawn, s)
}

func drawAtlas(sites []atlas.Site, lines []fleetapi.Line) ([]byte, fleetapi.LinesSet, error) {
	drawn, summary := atlas.New(sites), fleetapi.LinesSet{}
	for i, line := range lines {
		course, err := atlas.DecodePolyline(line.Polyline, atlas.UsualPrecision)
		if err != nil {
			return nil, summary, fmt.Errorf("line %d of the list, %.60q: %w", i+1, line.Name, err)
		}
		if drawn.AddLine(line.Line, course) > 0 {
			summary.Passing++
		}
	}
	encoded := drawn.Encode()
	summary.AtlasBytes = len(encoded)
	if len(encoded) > atlas.MaxBytes {
		return nil, summary, fmt.Errorf("the sites and lines take %d bytes, and tablets accept %d", len(encoded), atlas.MaxBytes)
	}
	return encoded, summary, nil
}

// saveAtlas needs g.archive.writing.
func (g *geography) saveAtlas(save func(settings) error, encoded []byte, s settings) (err error) {
	if title.Sum(encoded) != s.Atlas {
		s.Atlas, err = g.archive.putBlob(encoded)
	}
	if err != nil {
		return err
	}
	return save(s)
}
