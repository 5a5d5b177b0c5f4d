package blob

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// Delete implements Store. It fails for as long as a copy of any deleted object is left, be it of an earlier call's.
func (d *Disk) Delete(ctx context.Context, hashes []title.Hash) error {
	err := d.Surveyed(ctx)
	if err != nil {
		return err
	}
	var copies []entry
	for _, hash := range hashes {
		places, err := d.survey.Load().index.Find(hash)
		if err != nil {
			return err
		}
		for _, at := range places {
			run, err := d.readRun(ctx, at, []title.Hash{hash})
			if hasAnother := err == nil && len(run) == 0; !hasAnother {
				copies = append(copies, hinted(hash, at))
			}
		}
	}
	_, err = d.erase(append(d.unerased.all(), d.inventory.giveUp(copies)...))
	return err
}

// eraseSurplus may fail, as a damaged pack makes it: the copy that counts is stored all the same.
func (d *Disk) eraseSurplus(surplus []entry) {
	if err := errors.Join(d.erase(surplus)); err != nil {
		slog.Warn("can't erase a copy that has been replaced", "error", err)
	}
}

// erase removes from disk copies that have left the inventory. It takes nothing else with them. One that stays
// is kept in the backlog, and is an error once its object is deleted, since the next start would bring that back.
func (d *Disk) erase(dead []entry) (replaced, deleted error) {
	if len(dead) == 0 {
		return nil, nil
	}
	byPack := map[uint64][]entry{}
	for _, e := range dead {
		byPack[e.Pack] = append(byPack[e.Pack], e)
	}
	for pack, copies := range byPack {
		var err error
		if d.inventory.needs(pack) {
			err = eraseSlots(d.path(pack), copies)
		} else {
			err = os.Remove(d.path(pack))
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			d.unerased.remove(copies)
			continue
		}
		d.unerased.add(copies)
		if slices.ContainsFunc(copies, d.isDeleted) {
			deleted = cmp.Or(deleted, err)
		} else {
			replaced = cmp.Or(replaced, err)
		}
	}
	if d.hasRoomForIndex() {
		_ = d.survey.Load().index.Remove(hintsOf(dead)) // Otherwise the next survey removes them.
	}
	return replaced, deleted
}

func (d *Disk) isDeleted(e entry) bool {
	places, _ := d.survey.Load().index.Find(e.Hash) // In doubt, it is.
	return !slices.ContainsFunc(places, d.inventory.Has)
}
