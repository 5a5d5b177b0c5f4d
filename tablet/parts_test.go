package tablet

import (
	"context"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// These reach from a whole tablet into its parts.

// open begins a view that fetches nothing until it is asked for a chunk.
func (r *rider) open(ctx context.Context, name string, label int32) (*View, error) {
	return r.openBy(ctx, r.catalog.Admit, playback.Choice{Title: name, Label: label, AgeLimit: r.cfg.AgeLimit})
}

// add gives such a view a URL.
func (r *rider) add(v *View) (id string, err error) {
	return r.seats.Own.Views.Add(&seat.View{View: servedView{v}})
}

// viewAt gives nil for an ID whose view has ended, or can't be read.
func (t *Tablet) viewAt(id string) *View {
	found := t.seats.Own.Views.Find(id)
	if found == nil {
		return nil
	}
	return found.View.(servedView).View
}

func (t *Tablet) ageLimit() *int { return t.central.AgeLimit(t.seats.Own.AgeLimit()) }

func (t *Tablet) titles() *catalog.List { return t.catalog.Titles(t.seats.Own.AgeLimit()) }

// claim sends what a meter has through the access point in range.
func (r *rider) claim(m *viewing.Meter) error { return r.meters.Viewing.ClaimOther(r.links, m) }

// spooled lists the files in a spool that have a suffix.
func spooled(dir, suffix string) ([]spool.File, error) { return spool.New(dir, nil).List(suffix) }

// whole lets a rider have the fields of both a tablet and its engine, which share some parts.
type whole struct{ *Tablet }

// noted counts the history's events of a kind. The caller holds the lock.
func (r *rider) noted(kind history.Kind) (n int) {
	for _, e := range r.eventsSoFar() {
		if e.Kind == kind {
			n++
		}
	}
	return n
}
