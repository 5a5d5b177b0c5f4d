package blob

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"velmora.example/roadside.git/internal/keep/blob/index"
	"velmora.example/roadside.git/internal/media/title"
)

// Delete implements Store. It fails for as long as a copy of any deleted object is left, be it of an earlier call's.
func (d *Disk) Delete(ctx context.Context, hashes []title.Hash) error {
	err := d.Surveyed(ctx)
	if err != nil {
		return err
	}
	hints := d.unconfirmed.all()
	for _, hash := range hashes {
		places, err := d.survey.Load().index.Find(hash)
		if err != nil {
			return err
		}
		for _, at := range places {
			hints = append(hints, hinted(hash, at))
		}
	}
	copies, unread := d.confirm(ctx, hints)
	_, err = d.erase(append(d.unerased.all(), d.inventory.giveUp(copies)...))
	return cmp.Or(err, unread)
}

// confirm picks the hints whose slots have no other object. It keeps for the next call those that it can't read.
func (d *Disk) confirm(ctx context.Context, hints []entry) (copies []entry, unread error) {
	d.unconfirmed.remove(hints)
	for _, hint := range hints {
		run, err := d.readRun(ctx, hint.Place, []title.Hash{hint.Hash})
		switch {
		case err == nil:
			copies = append(copies, run...)
		case Lost(err) && !MayPass(err):
			copies = append(copies, hint)
		default:
			d.unconfirmed.add([]entry{hint})
			unread = err
		}
	}
	return copies, unread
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
		err := d.eraseIn(pack, copies)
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

// eraseIn removes a pack's file only if its table has just been read, and has no other copies.
func (d *Disk) eraseIn(pack uint64, dead []entry) error {
	emptySlots := func() error { return eraseSlots(d.path(pack), dead) }
	if d.inventory.needs(pack) {
		return d.writes.Do(pack, emptySlots)
	}
	table, err := d.table(pack)
	if err != nil {
		return err
	}
	isDead := make(map[index.Hint]bool, len(dead))
	for _, e := range dead {
		isDead[e.Hint] = true
	}
	if slices.ContainsFunc(table, func(e entry) bool { return !isDead[e.Hint] }) {
		return d.writes.Do(pack, emptySlots)
	}
	return d.writes.Do(pack, func() error { return os.Remove(d.path(pack)) })
}

func (d *Disk) isDeleted(e entry) bool {
	places, _ := d.survey.Load().index.Find(e.Hash) // In doubt, it is.
	return !slices.ContainsFunc(places, d.inventory.Has)
}
