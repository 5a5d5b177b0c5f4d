package fleet

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

const hiddenName = "(under embargo)"

// earliestNow is the time by which an embargo ends. No clock that counts is behind it.
func (n *node) earliestNow() time.Time { return n.Clock().Add(-n.host.ClockMayLead()) }

// hideEmbargoed takes the name from each row whose title has since been put under embargo. Its time stays, so that sums are right.
func (n *node) hideEmbargoed(ctx context.Context, rows []fleetapi.Viewing) error {
	listings, changed, err := n.host.Catalogue(ctx)
	if err != nil {
		return err
	}
	now := n.earliestNow()
	secret := newCatalogue(listings, changed, now).embargoedAt(now)
	for i, row := range rows {
		if secret[row.Title] {
			rows[i].Title = hiddenName
		}
	}
	return nil
}
