package origin

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// keptLists lets a tablet fetch the list that its look-up named, though a release has changed it since.
const keptLists = 8

// relistAfter is the life of a list that lacks a title whose manifest is lost, since a mend changes no title.
const relistAfter = 5 * time.Second

// passengerLists has the latest lists of what may be watched. They are in memory only: each node
// makes the same one from the catalogue.
type passengerLists struct {
	mu        pause.Lock
	recent    []title.Object // oldest first
	stale     <-chan struct{}
	forecasts *Forecasts
	// cards has those that the last list names.
	cards map[title.Hash]bool
	// No licence begins or ends from made to until, which is zero if none ever does.
	made, until time.Time
	lacksTitle  bool
}

// listMaker makes the passengers' list of what may be watched.
type listMaker struct {
	clock     *majorityClock
	hooks     *Hooks
	outlines  *outline.Cache
	titles    *replica.Shelf
	withheld  *Withheld
	manifests *manifestReader

	lists passengerLists
}

// currentList makes the list anew if a title or a forecast has changed, or a licence has begun or ended.
func (m *listMaker) currentList(ctx context.Context) (title.Object, error) {
	l, forecasts := &m.lists, m.hooks.Forecasts.Recent(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	present := m.clock.read()
	now := present.earliest.Round(0) // Dates go by the wall clock, also when it is set back.
	if l.isCurrent(now) && l.isCurrent(present.latest) && l.forecasts == forecasts {
		return l.recent[len(l.recent)-1], nil
	}
	listings, changed, err := m.manifests.Catalogue(ctx)
	if err != nil {
		return title.Object{}, err
	}
	until := nextLicenceDate(listings, now)
	if !until.IsZero() && !until.After(present.latest) {
		return title.Object{}, errClocksDiffer
	}
	for i := range listings {
		listings[i].ForecastOverride = forecasts.Of(listings[i].Name)
	}
	listed, cards, err := m.detailed(ctx, listings, now)
	if err != nil {
		return title.Object{}, err
	}
	encoded, err := originapi.EncodeList(listed)
	if err != nil {
		return title.Object{}, err
	}
	list := title.NewObject(encoded)
	l.recent = append(l.recent[max(0, len(l.recent)-keptLists+1):], list)
	l.stale, l.made, l.until = changed, now, until
	l.forecasts, l.cards = forecasts, cards
	l.lacksTitle = slices.ContainsFunc(listings, func(listing Listing) bool { return len(listing.Unreadable) > 0 })
	return list, nil
}

func (l *passengerLists) isCurrent(now time.Time) bool {
	if l.lacksTitle && now.Sub(l.made) > relistAfter {
		return false
	}
	select {
	case <-l.stale:
		return false
	default:
		return len(l.recent) > 0 && !now.Before(l.made) && (l.until.IsZero() || now.Before(l.until))
	}
}

func nextLicenceDate(listings []Listing, now time.Time) (next time.Time) {
	for _, l := range listings {
		for _, date := range []time.Time{l.From, l.Until} {
			if date.After(now) && (next.IsZero() || date.Before(next)) {
				next = date
			}
		}
	}
	return next
}

// findList gives the current or a recent list by its digest, or a card of the current one, or blob.ErrNotFound.
func (m *listMaker) findList(ctx context.Context, digest title.Hash) ([]byte, error) {
	err := m.withheld.checkOpen()
	if err == nil {
		_, err = m.currentList(ctx) // Another node may have answered the look-up.
	}
	if err != nil {
		return nil, err
	}
	l := &m.lists
	l.mu.Lock()
	recent, isCard := l.recent, l.cards[digest]
	l.mu.Unlock()
	if isCard {
		return m.titles.Read(ctx, digest)
	}
	at := slices.IndexFunc(recent, func(list title.Object) bool { return list.Hash == digest })
	if at < 0 {
		return nil, blob.ErrNotFound
	}
	return recent[at].Data, nil
}

// watchable sorts the listings, which come by name, by falling forecast.
func watchable(listings []Listing, now time.Time) (list []originapi.Listed) {
	slices.SortStableFunc(listings, func(a, b Listing) int { return cmp.Compare(b.ForecastInUse(), a.ForecastInUse()) })
	for _, l := range listings {
		if l.StateAt(now) != originapi.Live || len(l.Tracks) == 0 {
			continue
		}
		// Subtitles may end with their last cue, so the length is that of the largest track.
		largest := slices.MaxFunc(l.Tracks, func(a, b Track) int { return cmp.Compare(int64(a.Count)*a.Bytes, int64(b.Count)*b.Bytes) })
		seconds := math.Round(float64(largest.Count) * largest.Seconds)
		list = append(list, originapi.Listed{Name: l.Name, Seconds: int(seconds), Published: l.Published.UTC()})
	}
	return list
}

// detailed is watchable with each title's details. It also gives the cards that those name.
func (m *listMaker) detailed(ctx context.Context, listings []Listing, now time.Time) ([]originapi.Listed, map[title.Hash]bool, error) {
	manifests := map[string]title.Hash{}
	for _, l := range listings {
		manifests[l.Name] = l.Manifest
	}
	list, cards := watchable(listings, now), map[title.Hash]bool{}
	for i := range list {
		known, err := m.outlines.Outline(ctx, manifests[list[i].Name])
		if err != nil {
			return nil, nil, err
		}
		list[i].Details = title.Details(known.Details)
		if known.Card != nil {
			list[i].Card, cards[*known.Card] = known.Card, true
		}
	}
	return list, cards, nil
}
