package ap

import (
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/base/pause"
)

// absenceGrid has a crowd's contacts look for their tablets together.
const absenceGrid = 10 * link.RefillEvery

// An absence ends a contact's sends once its tablet has fallen silent. A vehicle leaves without a word, and its requests
// would go on taking airtime and backhaul. By then the tablet has given them up too.
type absence struct {
	link *airlink

	mu    sync.Mutex
	sends []*send
	// timer runs while there are any.
	timer *time.Timer
}

// watch must be followed by forget.
func (a *absence) watch(s *send) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sends = append(a.sends, s)
	if len(a.sends) == 1 {
		a.timer = time.AfterFunc(pause.OnGrid(apapi.Patience, absenceGrid), a.check)
	}
}

func (a *absence) forget(s *send) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sends = slices.DeleteFunc(a.sends, func(other *send) bool { return other == s })
	if len(a.sends) == 0 {
		a.timer.Stop()
	}
}

func (a *absence) check() {
	left := apapi.Patience - a.link.state().Unheard
	a.mu.Lock()
	defer a.mu.Unlock()
	if left <= 0 {
		for _, s := range a.sends {
			s.cancel(errGone)
		}
		left = apapi.Patience // It may come back before those have ended.
	}
	if len(a.sends) > 0 {
		a.timer.Reset(pause.OnGrid(left, absenceGrid))
	}
}
