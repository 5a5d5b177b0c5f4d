package ap

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// queuedRadio takes any number of bytes at once, as a socket does, and delivers them at its rate.
type queuedRadio struct {
	rate, queued float64
	at, arrived  time.Time
	busy         time.Duration
}

const radioTrip = 0.01

func (r *queuedRadio) state() socketState {
	carried := min(r.queued, time.Since(r.at).Seconds()*r.rate)
	r.queued -= carried
	if r.queued > 0 {
		r.busy += time.Since(r.at)
	} else if carried > 0 {
		r.busy += seconds(carried / r.rate)
	}
	r.at = time.Now()
	if carried > 0 {
		r.arrived = r.at
	}
	return socketState{unacknowledged: int(r.queued), leastTrip: radioTrip, unheard: time.Since(r.arrived), busy: r.busy}
}

// feed sends for a while as the daemon does, and gives the sum of the samples and the longest queue in seconds.
func (r *queuedRadio) feed(l *airlink, d time.Duration) (sum sample, longest float64) {
	for start := time.Now(); time.Since(start) < d; {
		room, wait := l.room()
		time.Sleep(wait)
		r.state()
		written := int(min(room, largestPiece))
		r.queued += float64(written)
		l.wrote(written)
		got := l.look().radio
		sum.bytes += got.bytes
		sum.seconds += got.seconds
		longest = max(longest, r.queued/r.rate)
	}
	return sum, longest
}

func onQueuedRadio() (*queuedRadio, *airlink) {
	radio := &queuedRadio{at: time.Now()}
	link := &airlink{state: radio.state, grow: func(int) {}}
	link.beginTurn(0)
	return radio, link
}

func TestAirlinkMeasuresWhatArrivesAndKeepsItsQueueShort(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		radio, link := onQueuedRadio()
		for _, radio.rate = range []float64{1e6, 4e7, 4e6, 3e5} {
			first, _ := radio.feed(link, time.Second)
			require.InEpsilon(t, radio.rate, first.bytes/first.seconds, 0.1, "from the first second")
			later, queue := radio.feed(link, time.Second)
			require.InEpsilon(t, radio.rate, later.bytes/later.seconds, 0.02)
			require.Less(t, queue, 0.08, "at %v bytes a second", radio.rate)
		}
	})
}

func TestAirlinkCountsSilenceOnlyOnItsTurn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		radio, link := onQueuedRadio()
		link.endTurn()
		waiting, _ := radio.feed(link, 2*stallLimit)
		require.Zero(t, waiting)
		require.False(t, link.stalled())

		link.beginTurn(0)
		gone, _ := radio.feed(link, stallLimit+quietLimit)
		require.Zero(t, gone.bytes)
		require.GreaterOrEqual(t, gone.seconds, stallLimit.Seconds())
		require.True(t, link.stalled())
	})
}

func TestTimeWithNothingToCarryIsNotTakenForAPoorRadio(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		radio, link := onQueuedRadio()
		radio.rate = 5e6
		link.beginTurn(radio.rate)
		var measured sample
		var idle float64
		for range 20 { // The machine gets round to one piece in every 100 ms.
			radio.queued += largestPiece
			link.wrote(largestPiece)
			time.Sleep(100 * time.Millisecond)
			seen := link.look()
			measured.seconds += seen.radio.seconds
			idle += seen.idle
		}
		require.Zero(t, measured)
		require.InDelta(t, 2-20*largestPiece/radio.rate, idle, 0.01)
	})
}

func TestALinkFadesSoonAfterItsLastArrivalAndComesBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		radio, link := onQueuedRadio()
		radio.rate = 5e6
		link.beginTurn(radio.rate)
		radio.feed(link, time.Second)
		require.False(t, link.look().faded)
		radio.rate = 0
		radio.feed(link, 100*time.Millisecond)
		require.True(t, link.look().faded)
		radio.rate = 5e6
		radio.feed(link, 20*time.Millisecond)
		require.False(t, link.look().faded)
	})
}
