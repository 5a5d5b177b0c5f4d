package publish

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// Publishing again changes only what is asked. This file has what an attempt takes over from the title as it is.

// firstForecast is that of a new title that is given none.
const firstForecast = 1

// manifestOf gives the manifest of a title's entry, or nil if there is no such title or the origin has lost it.
func (p Publisher) manifestOf(ctx context.Context, entry originapi.Title) (*title.Manifest, error) {
	if entry.State == originapi.Unknown {
		return nil, nil
	}
	m, err := p.Origin.ManifestToChange(ctx, entry.Manifest)
	if status := wire.Status(err); status != http.StatusGone && status != http.StatusInternalServerError {
		return m, err
	}
	slog.Warn("the origin has lost the title's manifest, so it has only the shares and rungs that are asked for now", "title", entry.Name)
	return nil, nil
}

func (a attempt) forecast() float64 {
	switch {
	case a.item.Forecast != nil:
		return *a.item.Forecast
	case a.entry.State == originapi.Unknown:
		return firstForecast
	}
	return a.entry.Forecast
}

// shares gives those that are asked for, and those that were given before to playlists which the package still has.
func (a attempt) shares(pkg *Package) map[string]float64 {
	shares := map[string]float64{}
	if a.current != nil {
		var even map[string]float64
		if top := a.current.Playlist(a.current.Entry); top != nil {
			even = defaultShares(top)
		}
		for _, t := range a.current.Tracks {
			share, listed := even[t.Playlist]
			wasGiven := !listed || t.Share != min(1, share)
			if wasGiven && slices.ContainsFunc(pkg.Manifest.Tracks, func(now title.Track) bool { return now.Playlist == t.Playlist }) {
				shares[t.Playlist] = t.Share
			}
		}
	}
	maps.Copy(shares, a.item.Shares)
	return shares
}

// addsRungs reports whether smaller rungs are asked for, or were added before and are not declined now.
func (a attempt) addsRungs() bool {
	if a.AddRungs != nil {
		return *a.AddRungs
	}
	added := func(t title.Track) bool {
		return strings.HasSuffix(path.Base(t.Playlist), rungPrefix+cut.SmallerRungs()[0]+".m3u8")
	}
	return a.current != nil && a.entry.Source != title.Hash{} && slices.ContainsFunc(a.current.Tracks, added)
}
