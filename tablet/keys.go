package tablet

import (
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
)

// keysFile, in the spool, has what the tablet has learned of the rotations of the origin's keys.
const keysFile = "keys"

// keysRetry is shorter than a contact, since a gateway leads to one access point after another.
const keysRetry = 2 * time.Second

func (t *Tablet) followKeysOverCellular() {
	if t.links.Origin != nil {
		turn := func() time.Duration { return rand.N(trust.SlowRetry) } // An access point is likely to come first.
		t.keys.Follow(t.tasks.Life, t.links.KeySource, trust.Pace{Turn: turn, LongestRetry: trust.SlowRetry})
	}
}

// keysChanged leaves the connections that were made under the earlier keys.
func (t *Tablet) keysChanged() {
	t.spool.LeaveRoomFor(0) // They are saved next.
	t.links.HangUp()
	t.engine.leaveOldKeys()
	t.catalog.KeysChanged()
}
