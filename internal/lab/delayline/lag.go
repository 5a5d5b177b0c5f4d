package delayline

import (
	"sync/atomic"
	"time"
)

// TolerableLag is how long after its time a packet may be delivered before it counts as late.
const TolerableLag = 20 * time.Millisecond

// lag counts the packets that have crossed a link, and those that a busy machine delivered late.
type lag struct{ packets, late atomic.Int64 }

func (l *lag) count(now time.Duration, arrivals []arrival) {
	var late int64
	for _, a := range arrivals {
		if now-a.at > TolerableLag {
			late++
		}
	}
	l.packets.Add(int64(len(arrivals)))
	l.late.Add(late)
}
