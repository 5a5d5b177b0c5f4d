package fleet

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
)

// listViewing saves first, so that no later answer has less.
func (v *viewingTime) listViewing(r *http.Request) ([]fleetapi.Viewing, error) {
	wanted := r.URL.Query().Get("month")
	err := viewing.CheckMonth(wanted)
	if wanted != "" && err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = v.saveViewing()
	if err != nil {
		return nil, err
	}
	v.archive.writing.Lock()
	defer v.archive.writing.Unlock()
	totals, incomplete, err := v.readTotals(r.Context(), wanted)
	if err != nil {
		return nil, err
	}
	err = v.setUnsureApart(totals, incomplete)
	if err != nil {
		return nil, err
	}
	rows := []fleetapi.Viewing{}
	for period := range incomplete {
		if len(totals[period]) == 0 {
			rows = append(rows, fleetapi.Viewing{Month: period, Incomplete: true})
		}
	}
	for period, titles := range totals {
		for name, seconds := range titles {
			rows = append(rows, fleetapi.Viewing{Month: period, Title: name, Seconds: seconds, Incomplete: incomplete[period]})
		}
	}
	rows = slices.DeleteFunc(rows, func(row fleetapi.Viewing) bool { return wanted != "" && !viewing.IsListedIn(row.Month, wanted) })
	if origin.IsForMonitor(r) {
		err = v.node.hideEmbargoed(r.Context(), rows)
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(rows, func(a, b fleetapi.Viewing) int {
		return cmp.Or(strings.Compare(a.Month, b.Month), strings.Compare(a.Title, b.Title))
	})
	return rows, nil
}

// readTotals adds up, by period, the books that may have time of a month, or all for "". A book has several parts only
// if one was lost at a save, and is incomplete while any is, or if a salvage has marked it. It needs v.archive.writing.
func (v *viewingTime) readTotals(ctx context.Context, month string) (totals map[string]viewing.Seconds, incomplete map[string]bool, err error) {
	totals, incomplete = map[string]viewing.Seconds{}, map[string]bool{}
	parts := v.archive.currentSettings().Viewing
	for _, key := range slices.Sorted(maps.Keys(parts)) {
		book, _, _ := strings.Cut(key, " ")
		if month != "" && book != month && !viewing.IsApart(book) {
			continue
		}
		part, err := v.getMonth(parts[key])
		cutShort := parts[key] == title.Hash{}
		if blob.Lost(err) || cutShort {
			incomplete[book] = true
			continue
		}
		if err == nil && viewing.IsApart(book) {
			err = v.dropUnpublished(ctx, book, part)
		}
		if err != nil {
			return nil, nil, err
		}
		viewing.AddBook(totals, book, part)
	}
	return totals, incomplete, nil
}

func (v *viewingTime) dropUnpublished(ctx context.Context, book string, part viewing.Seconds) error {
	var titles []string
	for name := range part {
		_, title := viewing.ReadName(book, name)
		titles = append(titles, title)
	}
	unpublished, err := v.node.host.NeverPublished(ctx, titles)
	slices.Sort(unpublished)
	maps.DeleteFunc(part, func(name string, _ float64) bool {
		_, title := viewing.ReadName(book, name)
		_, found := slices.BinarySearch(unpublished, title)
		return found
	})
	return err
}
