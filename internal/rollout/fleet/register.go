package fleet

import (
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
)

const (
	// registerPages is part of the stored format. A page of the reference city has 1,100 devices.
	registerPages = 64
	// mostOnPage holds four tablets for each of that city's vehicles, and keeps a page within a value of etcd
	// whatever the names are.
	mostOnPage = 4000
	// savedTo is how fine a last contact is saved. A fleet in which nothing else changes is saved that seldom.
	savedTo = 10 * time.Minute
)

// lastSeen is all that is kept of a device.
type lastSeen struct {
	Sighting sighting `cbor:"1,keyasint"`
	// At is in Unix seconds.
	At int64 `cbor:"2,keyasint"`
}

type deviceKey struct {
	kind          trust.Role
	name, vehicle string
}

func (s *sighting) key() deviceKey { return deviceKey{s.Kind, s.Name, s.Vehicle} }

// register has each device's last contact, in pages that are saved one at a time. It is safe for concurrent use.
type register struct {
	mu    sync.Mutex
	pages [registerPages]registerPage
	// turn is the page that was last given out to be saved.
	turn int
}

type registerPage struct {
	rows    map[deviceKey]lastSeen
	unsaved bool
}

// pageOf needs r.mu. All rows of one name are on one page.
func (r *register) pageOf(name string) *registerPage {
	page := &r.pages[crc32.ChecksumIEEE([]byte(name))%registerPages]
	if page.rows == nil {
		page.rows = map[deviceKey]lastSeen{}
	}
	return page
}

func (r *register) hear(at time.Time, sightings []sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range sightings {
		page := r.pageOf(s.Name)
		last, known := page.rows[s.key()]
		if !known && s.Kind == trust.RoleTablet && len(page.rows) >= mostOnPage {
			continue
		}
		samePeriod := time.Unix(last.At, 0).Truncate(savedTo).Equal(at.Truncate(savedTo))
		page.unsaved = page.unsaved || last.Sighting != s || !samePeriod
		page.rows[s.key()] = lastSeen{Sighting: s, At: at.Unix()}
	}
}

// recall adds saved rows, but for devices that have been heard since.
func (r *register) recall(rows []lastSeen) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, row := range rows {
		page, key := r.pageOf(row.Sighting.Name), row.Sighting.key()
		_, known := page.rows[key]
		if !known {
			page.rows[key] = row
		}
	}
}

// takeUnsaved gives the next page that has changed, which then counts as saved.
func (r *register) takeUnsaved() (number int, rows []lastSeen, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range registerPages {
		r.turn = (r.turn + 1) % registerPages
		page := &r.pages[r.turn]
		if page.unsaved {
			page.unsaved = false
			return r.turn, slices.Collect(maps.Values(page.rows)), true
		}
	}
	return 0, nil, false
}

// sift gives the rows that keep accepts, and forgets the others. It tells keep the latest contact under a row's name.
func (r *register) sift(keep func(row *lastSeen, latest int64) bool) (kept []lastSeen) {
	for i := range r.pages {
		r.mu.Lock() // for one page at a time, since summaries wait for it
		page, latest := &r.pages[i], map[deviceKey]int64{}
		for key, row := range page.rows {
			key.vehicle = ""
			latest[key] = max(latest[key], row.At)
		}
		for key, row := range page.rows {
			if keep(&row, latest[deviceKey{kind: key.kind, name: key.name}]) {
				kept = append(kept, row)
			} else {
				delete(page.rows, key)
				page.unsaved = true
			}
		}
		r.mu.Unlock()
	}
	return kept
}
