package blob

import (
	"context"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob/index"
)

// beginFirstSurvey gives a Late if it has begun with a stand-in.
func (d *Disk) beginFirstSurvey(indexDir string) (index.Late, error) {
	if !d.mayStandIn {
		return nil, d.beginSurvey(indexDir)
	}
	first, late, err := index.OpenOrStandIn(func() (*index.Index, error) { return d.openIndex(indexDir) })
	return late, d.surveyWith(first, err)
}

// takeFirstInventory is takeInventory, during which a late index may take its stand-in's place. No survey ends with
// a stand-in, so nothing is held, deleted or called absent on its word.
func (d *Disk) takeFirstInventory(ctx context.Context, late index.Late, indexDir string) error {
	if late == nil {
		return d.takeInventory(ctx)
	}
	standIn := d.survey.Load().index
	defer standIn.Close() // Whoever waits for its survey goes on to the next.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.takeInventory(ctx) })
	group.Go(func() error {
		err := d.surveyWith(late())
		if err != nil {
			err = untilTried(ctx, func() error { return d.beginSurvey(indexDir) })
		}
		if err != nil {
			return err
		}
		// A pack joins the inventory before its hints are added, so these are all that the stand-in was given.
		return d.indexAgain(ctx)
	})
	return group.Wait()
}
