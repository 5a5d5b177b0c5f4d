package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// A scrub of a large store takes days. These checks read no object, and find at little cost the
// packs that have changed under the inventory: Sizes then calls their lost objects Absent. Each returns
// the damage that it finds, and fails only if it can't tell.

// newestPacks is how many packs CheckNewest reads. That is 32 GB of uploads, in about 30 ms if their tables are cached.
const newestPacks = 2048

// Losses rises whenever an object that Sizes has counted turns out to be damaged.
func (d *Disk) Losses() int64 { return d.inventory.losses.Load() }

// CheckAll reads the table of every pack, as a survey does. It first waits for the one that is under way.
func (d *Disk) CheckAll() (damage []error, err error) {
	err = d.Surveyed(context.Background())
	if err != nil {
		return nil, err
	}
	return d.checkTables(d.inventory.packsFrom(0))
}

// CheckNewest reads only those of the latest packs. A folder that is put back loses those first.
func (d *Disk) CheckNewest() (damage []error, err error) {
	last := d.lastPack.Load()
	packs := d.inventory.packsFrom(last - min(last, newestPacks))
	if len(packs) < newestPacks/2 { // A sweep has thinned them out.
		packs = d.inventory.packsFrom(0)
		slices.Sort(packs)
		packs = packs[max(0, len(packs)-newestPacks):]
	}
	return d.checkTables(packs)
}

// CheckPresent looks for every pack in the folder's listing. It first tries again those that a survey could not read.
func (d *Disk) CheckPresent() (damage []error, err error) {
	d.rereadSkipped()
	d.rereadUnhinted()
	packs := d.inventory.packsFrom(0)
	present, err := d.listPacks(false)
	if exhausted(err) {
		return nil, err
	}
	slices.Sort(present)
	damage, tableErr := d.checkTables(slices.DeleteFunc(packs, func(pack uint64) bool {
		_, isPresent := slices.BinarySearch(present, pack)
		return isPresent
	}))
	return damage, errors.Join(err, tableErr)
}

// checkTables reads each table before it asks the inventory. A slot is erased only after its copy has left
// that, so a deletion is never taken for damage.
func (d *Disk) checkTables(packs []uint64) (damage []error, err error) {
	slices.Sort(packs) // That is about their order on the disk.
	for _, pack := range packs {
		table, err := d.table(pack)
		if untried(err) || d.open.Err() != nil {
			return nil, errors.Join(err, context.Cause(d.open))
		}
		if d.inventory.compare(pack, table) {
			damage = append(damage, fmt.Errorf("%s has lost objects: %w", d.path(pack), errors.Join(title.ErrWrongBytes, err)))
		}
	}
	return damage, nil
}
