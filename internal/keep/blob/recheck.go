package blob

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// A scrub of a large store takes days. These checks read no object, and find at little cost the
// packs that have changed under the index: Sizes then calls their lost objects Absent. Each returns
// the damage that it finds, and fails only if it can't tell.

// newestPacks is how many packs CheckNewest reads. That is 32 GB of uploads, in about 30 ms if their tables are cached.
const newestPacks = 2048

// Losses rises whenever an object that Sizes has counted turns out to be damaged.
func (d *Disk) Losses() int64 { return d.index.losses.Load() }

// CheckAll reads the table of every pack, as OpenDisk would.
func (d *Disk) CheckAll() (damage []error, err error) { return d.checkTables(d.index.packsFrom(0)) }

// CheckNewest reads only those of the latest packs. A folder that is put back loses those first.
func (d *Disk) CheckNewest() (damage []error, err error) {
	last := d.lastPack.Load()
	packs := d.index.packsFrom(last - min(last, newestPacks))
	if len(packs) < newestPacks/2 { // A sweep has thinned them out.
		packs = d.index.packsFrom(0)
		slices.Sort(packs)
		packs = packs[max(0, len(packs)-newestPacks):]
	}
	return d.checkTables(packs)
}

// CheckPresent looks for every pack in the folder's listing.
func (d *Disk) CheckPresent() (damage []error, err error) {
	packs := d.index.packsFrom(0)
	present := map[uint64]bool{}
	files, err := os.ReadDir(d.dir)
	if exhausted(err) {
		return nil, err
	}
	for _, file := range files {
		if pack, isPack := packNamed(file.Name()); isPack {
			present[pack] = true
		}
	}
	damage, tableErr := d.checkTables(slices.DeleteFunc(packs, func(pack uint64) bool { return present[pack] }))
	return damage, errors.Join(err, tableErr)
}

// checkTables reads each table before it asks the index. A slot is erased only after its copy has left the
// index, so a deletion is never taken for damage.
func (d *Disk) checkTables(packs []uint64) (damage []error, err error) {
	short, listed := map[uint64]bool{}, map[entry]bool{}
	for _, pack := range packs {
		table, err := d.table(pack)
		if exhausted(err) {
			return nil, err
		}
		if d.index.within(pack, table) {
			continue
		}
		short[pack] = true
		for _, e := range table {
			listed[e] = true
		}
		damage = append(damage, fmt.Errorf("%s has lost objects: %w", d.path(pack), errors.Join(title.ErrWrongBytes, err)))
	}
	if len(short) > 0 {
		d.index.markUnlisted(short, listed)
	}
	return damage, nil
}
