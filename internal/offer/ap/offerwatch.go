package ap

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
)

// OfferWatch follows what an access point offers, for a log. It holds the time of the first change not yet told.
type OfferWatch chan time.Time

// NewOfferWatch gives a watch whose Note is for Config.OnOffers.
func NewOfferWatch() OfferWatch { return make(OfferWatch, 1) }

// Note says that the offers may have changed.
func (w OfferWatch) Note() {
	select {
	case w <- time.Now():
	default:
	}
}

// Follow tells all the daemon's offers after each change, until ctx ends.
func (w OfferWatch) Follow(ctx context.Context, d *Daemon, tell func(at time.Time, copies []chunk.ID)) {
	for {
		select {
		case at := <-w:
			tell(at, d.Offered())
		case <-ctx.Done():
			return
		}
	}
}
