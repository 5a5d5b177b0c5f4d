package publish

import (
	"context"
	"fmt"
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

// isUnread reports whether the origin failed to read something that it may still have.
func isUnread(err error) bool { return wire.Status(err) == http.StatusInternalServerError }

// manifestOf gives the manifest of a title's entry, or nil if there is no such title or the origin has lost it.
func (p Publisher) manifestOf(ctx context.Context, entry originapi.Title) (*title.Manifest, error) {
	if entry.State == originapi.Unknown {
		return nil, nil
	}
	m, err := p.Origin.ManifestToChange(ctx, entry.Manifest)
	if wire.Status(err) != http.StatusGone {
		return m, err
	}
	slog.Warn("the origin has lost the title's manifest, so it has only the shares, rungs and details, such as its age, that are given now", "title", entry.Name)
	return nil, nil
}

// checkNothingDropped lets only the very same version through while the origin can't read what that had. It mends it.
func (a attempt) checkNothingDropped(draft *title.Manifest) error {
	if a.unread == nil || a.current != nil && a.current.Content() == draft.Content() {
		return nil
	}
	if a.isUnderItsDigest(draft) {
		return nil
	}
	return sourceError{fmt.Errorf("the origin can't read the title as it is, so its age, series, poster or shares could be lost. "+
		"Try again, publish just the files and details that it has, or withdraw and purge it first: %w", a.unread)}
}

// isUnderItsDigest reports whether a draft is the entry's manifest, without reading that.
func (a attempt) isUnderItsDigest(draft *title.Manifest) bool {
	same := *draft
	same.Tracks = slices.Clone(draft.Tracks)
	same.SetVersion(a.entry.Version)
	encoded, err := same.Encode()
	return err == nil && title.Sum(encoded) == a.entry.Manifest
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
