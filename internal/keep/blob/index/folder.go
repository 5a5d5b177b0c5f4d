package index

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lenientFS hides a failed sync of a folder, at which Pebble would panic. A power cut may then leave the index behind
// or damaged, which costs only time.
type lenientFS struct{ vfs.FS }

func (fs lenientFS) OpenDir(name string) (vfs.File, error) {
	folder, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return lenientFolder{folder}, nil
}

type lenientFolder struct{ vfs.File }

func (f lenientFolder) Sync() error {
	_ = f.File.Sync()
	return nil
}

// When Pebble fails to note a new table, it writes the same keys to another. If both notes reach the disk, it
// panics at every later merge. So an index that has failed makes no more files, and a folder with such tables is refused.

var errTableTwice = errors.New("two of the index's tables have the same write")

// haltingFS makes no file once there is a failure.
type haltingFS struct {
	vfs.FS
	failure func() error
}

func (fs haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := fs.failure()
	if err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

// openChecked first opens the folder only to read, which starts no merge.
func openChecked(dir string, options *pebble.Options) (*pebble.DB, error) {
	reading := options.Clone()
	reading.ReadOnly, reading.DisableTableStats = true, true
	db, err := pebble.Open(dir, reading)
	if err == nil { // Otherwise it is new, or fails again below.
		err = errors.Join(checkTables(db), db.Close())
		if err != nil {
			return nil, err
		}
	}
	return pebble.Open(dir, options)
}

func checkTables(db *pebble.DB) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	firstWrites := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		if firstWrites[table.Smallest.String()] {
			return errTableTwice
		}
		firstWrites[table.Smallest.String()] = true
	}
	return nil
}
