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

// atlasKeeper returns the chore that keeps the tablets' atlas up with the roster.
func (t *term) atlasKeeper() func() error {
	var drawn []atlas.Site
	return func() error {
		sites := t.currentRoster().sites()
		if slices.Equal(sites, drawn) {
			return nil
		}
		t.writing.Lock()
		defer t.writing.Unlock()
		lines, err := getOrDoWithout[[]fleetapi.Line](t, t.settings.Lines)
		if err != nil {
			return err
		}
		encoded, _, err := drawAtlas(sites, lines)
		if err != nil {
			return err
		}
		if err := t.saveAtlas(t.saveSettings, encoded, t.settings); err != nil {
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
func (t *term) setLines(ctx context.Context, lines []fleetapi.Line) (fleetapi.LinesSet, error) {
	t.writing.Lock()
	defer t.writing.Unlock()
	s := t.settings
	drawn, summary, err := drawAtlas(t.currentRoster().sites(), lines)
	if err != nil {
		return summary, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = putSetting(t, &s, settingLines, lines)
	if err != nil {
		return summary, err
	}
	return summary, t.saveAtlas(t.endingWith(ctx, summary), drawn, s)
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

// saveAtlas needs t.writing.
func (t *term) saveAtlas(save func(settings) error, encoded []byte, s settings) (err error) {
	if title.Sum(encoded) != s.Atlas {
		s.Atlas, err = t.putBlob(encoded)
	}
	if err != nil {
		return err
	}
	return save(s)
}
