package catalogue

import "sort"

// keptWrites covers the devices that are in touch. One that is further behind has the whole table read.
const keptWrites = 4096

// recentWrites finds a table's latest changes without reading its other rows. A nil one has none.
type recentWrites struct {
	// writes are in order, and are all of those after floor.
	writes []write
	floor  int64
}

type write struct {
	name     string
	revision int64
}

func (r *recentWrites) add(name string, revision int64) {
	switch {
	case r == nil || revision <= r.floor:
		return
	case len(r.writes) > 0 && revision < r.writes[len(r.writes)-1].revision: // A reading of all records is in the order of their keys.
		r.writes, r.floor = nil, r.writes[len(r.writes)-1].revision
		return
	case len(r.writes) == keptWrites:
		r.writes, r.floor = r.writes[1:], r.writes[0].revision
	}
	r.writes = append(r.writes, write{name, revision})
}

// after gives the writes after a revision, or none if it lacks some of them.
func (r *recentWrites) after(revision int64) (writes []write, hasAll bool) {
	if r == nil || revision < r.floor {
		return nil, false
	}
	return r.writes[sort.Search(len(r.writes), func(i int) bool { return r.writes[i].revision > revision }):], true
}
