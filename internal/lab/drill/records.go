package drill

import (
	"errors"
	"fmt"
	"path/filepath"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/model/history"
)

// vehiclesForEachRecord is how many vehicles share a trace and a history. A tablet writes to them
// with its own lock held, so with one pair for thousands, a writer that the kernel had put aside
// held up every tablet for seconds.
const vehiclesForEachRecord = 25

// records is a trace and a history.
type records struct {
	trace   *trace.Writer
	history *history.Writer
}

// openRecords opens a set for the drill itself, and the sets of its vehicles.
func (d *Drill) openRecords() error {
	dir := d.Cluster.Records()
	for _, name := range d.recordNames(d.options.Machines.This) {
		t, err := trace.Create(dir, name)
		if err != nil {
			return err
		}
		h, err := history.Append(filepath.Join(dir, name+cluster.HistoryExtension))
		if err != nil {
			return errors.Join(err, t.Close())
		}
		d.allRecords = append(d.allRecords, records{t, h})
	}
	d.records = d.allRecords[0]
	return nil
}

// recordNames names the sets of one part of the drill.
func (d *Drill) recordNames(part int) (names []string) {
	count := 1
	if part < d.options.drivers() {
		count += len(d.options.Live.Vehicles)/d.options.drivers()/vehiclesForEachRecord + 1
	}
	for i := range count {
		names = append(names, fmt.Sprintf("drill%d.%d", part, i))
	}
	return names
}

func (d *Drill) recordsOf(vehicle int) records {
	return d.allRecords[1+vehicle/d.options.drivers()/vehiclesForEachRecord]
}

// Close ends the cluster and the drill's records.
func (d *Drill) Close() error {
	d.browsers.close()
	err := d.Cluster.Close()
	if d.options.Street != nil {
		err = errors.Join(err, d.options.Street.Close())
	}
	for _, r := range d.allRecords {
		err = errors.Join(err, r.trace.Close(), r.history.Close())
	}
	return err
}
