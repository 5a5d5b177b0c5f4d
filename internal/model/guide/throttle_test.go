package guide_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// capacity is the questions a second that the node of these tests can answer.
	capacity = 5000
	// beatEvery is how often each access point hears the share, and guideWait how long it awaits an answer.
	beatEvery, guideWait = 2 * time.Second, time.Second
	agents               = 2000
)

// A throttled node takes questions in turn. If it refuses, a queue ends at a quarter of a second, and a refusal
// costs a third of an answer. Otherwise the queue is one that it can't see, as on a full link.
type throttled struct {
	refuses bool
	// slowAgents have a round trip of 800 ms, and the others of 40.
	slowAgents int

	throttle  *guide.Throttle
	dice      *rand.Rand
	now, free time.Time
	told      [agents]float32
	echoes    map[int64][]time.Duration // by the millisecond in which they come
}

func (n *throttled) start() *throttled {
	n.now, n.dice = time.Unix(0, 0), rand.New(rand.NewPCG(1, 1))
	n.throttle, n.echoes = guide.NewThrottle(0, capacity/10), map[int64][]time.Duration{}
	for ap := range n.told {
		n.told[ap] = 1
	}
	return n
}

// offer runs for some seconds at so many times the capacity, and gives the timely answers as a share of the capacity.
func (n *throttled) offer(load float64, seconds int) float64 {
	timely := 0
	for range 1000 * seconds {
		n.now = n.now.Add(time.Millisecond)
		ms := n.now.UnixMilli()
		n.told[ms%beatEvery.Milliseconds()] = n.throttle.Share(float64(ms) / 1000)
		for _, after := range n.echoes[ms] {
			n.throttle.Echoed(after.Seconds())
		}
		for range int(load*capacity/1000 + n.dice.Float64()) {
			ap := n.dice.IntN(agents)
			if n.dice.Float32() < n.told[ap] && n.ask(ap) {
				timely++
			}
		}
	}
	return float64(timely) / float64(seconds) / capacity
}

func (n *throttled) ask(ap int) (timely bool) {
	const cost = time.Second / capacity
	wait := max(n.free.Sub(n.now), 0)
	if n.refuses && wait > 250*time.Millisecond {
		n.free = n.free.Add(cost / 3)
		n.throttle.Refused(n.told[ap])
		return false
	}
	n.free = n.now.Add(wait + cost)
	trip := 40 * time.Millisecond
	if ap < n.slowAgents {
		trip = 800 * time.Millisecond
	}
	if n.throttle.Answered(n.told[ap]) {
		echo := trip + wait
		if n.refuses {
			echo = trip
		}
		at := n.now.Add(echo).UnixMilli()
		n.echoes[at] = append(n.echoes[at], echo)
	}
	return wait+trip < guideWait
}

func TestAThrottledNodeKeepsNineTenthsOfItsBestAndRecovers(t *testing.T) {
	for _, refuses := range []bool{true, false} {
		for _, load := range []float64{1.2, 2, 4} {
			n := (&throttled{refuses: refuses}).start()
			require.InDelta(t, 0.8, n.offer(0.8, 5), 0.01)
			n.offer(load, 15)
			require.Greater(t, n.offer(load, 60), 0.9, "refuses: %v, load: %v", refuses, load)
			n.offer(0.6, 5)
			require.InDelta(t, 0.6, n.offer(0.6, 5), 0.01)
		}
	}
}

func TestSomeSlowBackhaulsOrOnePauseHoldNothingBack(t *testing.T) {
	n := (&throttled{refuses: true, slowAgents: agents / 20}).start()
	require.InDelta(t, 0.7, n.offer(0.7, 60), 0.01)
	n.free = n.now.Add(300 * time.Millisecond)
	n.offer(0.7, 1)
	require.InDelta(t, 0.7, n.offer(0.7, 3), 0.01)
}

func TestAFewQuestionsAreNeverHeldBackForSlowBackhauls(t *testing.T) {
	n := (&throttled{slowAgents: agents}).start()
	require.InDelta(t, 0.08, n.offer(0.08, 30), 0.005)
}
