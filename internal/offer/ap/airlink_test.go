package ap

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/link"
)

// queuedRadio takes any number of bytes at once, as a socket does, and delivers them at its rate.
type queuedRadio struct {
	rate, queued float64
	at, arrived  time.Time
	busy         time.Duration
}

const radioTrip = 0.01

// Room keeps 40 ms queued. Package link tests the real window.
func (r *queuedRadio) Room() (int, time.Duration) {
	if r.Look(); r.queued > r.rate*0.04 {
		return 0, link.RefillEvery / 4
	}
	return max(int(r.rate*0.02), firstPackets), 0
}

func (r *queuedRadio) Restart(float64) {}

func (r *queuedRadio) Look() link.State {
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
	return link.State{InFlight: int(r.queued), LeastTrip: radioTrip, Trip: radioTrip, Unheard: time.Since(r.arrived), Busy: r.busy}
}

// feed sends for a while as the daemon does, and gives the sum of the samples.
func (r *queuedRadio) feed(l *airlink, d time.Duration) (sum sample) {
	for start := time.Now(); time.Since(start) < d; {
		room, wait := r.Room()
		time.Sleep(wait)
		r.Look()
		written := min(room, largestPiece)
		r.queued += float64(written)
		l.wrote(written)
		got := l.look().radio
		sum.bytes += got.bytes
		sum.seconds += got.seconds
	}
	return sum
}

func onQueuedRadio() (*queuedRadio, *airlink) {
	radio := &queuedRadio{at: time.Now()}
	link := &airlink{path: radio}
	link.beginTurn(0)
	return radio, link
}

func TestAirlinkMeasuresWhatArrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		radio, link := onQueuedRadio()
		for _, radio.rate = range []float64{1e6, 4e7, 4e6, 3e5} {
			first := radio.feed(link, time.Second)
			require.InEpsilon(t, radio.rate, first.bytes/first.seconds, 0.1, "from the first second")
			later := radio.feed(link, time.Second)
			require.InEpsilon(t, radio.rate, later.bytes/later.seconds, 0.02)
		}
	})
}

func TestAirlinkCountsSilenceOnlyOnItsTurn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		radio, link := onQueuedRadio()
		link.endTurn()
		waiting := radio.feed(link, 2*stallLimit)
		require.Zero(t, waiting)
		require.False(t, link.stalled())

		link.beginTurn(0)
		gone := radio.feed(link, stallLimit+quietLimit)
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
