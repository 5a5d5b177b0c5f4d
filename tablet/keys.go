package tablet

import (
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// keysFile, in the spool, has what the tablet has learned of the rotations of the origin's keys.
const keysFile = "keys"

// keysRetry is shorter than a contact, since a gateway leads to one access point after another.
const keysRetry = 2 * time.Second

// recallKeys must come before anything that the origin signed is read from the spool.
func (t *Tablet) recallKeys() {
	t.keys = trust.NewKeeper(t.cfg.Bundle, t.spool.path(keysFile), t.keysChanged)
}

func (t *Tablet) followKeysOverCellular() {
	if t.origin != nil {
		turn := func() time.Duration { return rand.N(trust.SlowRetry) } // An access point is likely to come first.
		t.keys.Follow(t.life, t.keySource, trust.Pace{Turn: turn, LongestRetry: trust.SlowRetry})
	}
}

// keysChanged leaves the connections that were made under the earlier keys. It forgets a placement's number
// that a retired key signed: with a leaked key, that could be too high for any other to follow it.
func (t *Tablet) keysChanged() {
	defer t.renewer.wake()
	t.spool.leaveRoomFor(0) // They are saved next.
	if t.origin != nil {
		t.hangUp()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.standing.refusedAt, t.standing.siteRefusedAt = time.Unix(0, 0), time.Unix(0, 0) // The credential may be a new one.
	if t.placement.record != nil && fleetapi.VerifyRecord(t.cfg.Bundle, t.placement.record) != nil {
		t.placement.record = nil
	}
	if t.radio != nil {
		t.radio.lose()
	}
}
