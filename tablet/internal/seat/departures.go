package seat

import (
	"crypto/rand"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/media/title"
)

// departuresFile is beside the passengers' folder. It has nothing that any of them did.
const departuresFile = "seats.left"

// A departure begins a new history for a key, as clearing does. A fixed screen keeps its key, and the film that still
// plays on it would otherwise leave a bookmark for the next passenger.
type departure struct {
	Key     title.Hash `cbor:"1,keyasint"`
	History string     `cbor:"2,keyasint"`
	// Request is the hash of the ID that the request gave itself.
	Request title.Hash `cbor:"3,keyasint"`
}

// departures are those of the last seats that were given up by a request.
type departures struct {
	// saving comes before the lock of the Seats, which guards latest. That is oldest first.
	saving sync.Mutex
	latest []departure
}

func (d *departures) note(key title.Hash, request string) {
	d.latest = append(slices.DeleteFunc(d.latest, func(old departure) bool { return old.Key == key }), departure{key, rand.Text(), keyOf(request)})
	d.latest = d.latest[max(len(d.latest)-2*MostKept, 0):]
}

// historyOf is empty for a key that has not left.
func (d *departures) historyOf(key title.Hash) string { return d.of(key).History }

func (d *departures) of(key title.Hash) departure {
	at := slices.IndexFunc(d.latest, func(old departure) bool { return old.Key == key })
	if at < 0 {
		return departure{}
	}
	return d.latest[at]
}

func (all *Seats) saveDepartures() error {
	all.departures.saving.Lock()
	defer all.departures.saving.Unlock()
	all.mu.Lock()
	latest := slices.Clone(all.departures.latest)
	all.mu.Unlock()
	return all.cfg.Spool.Keep(departuresFile, latest)
}
