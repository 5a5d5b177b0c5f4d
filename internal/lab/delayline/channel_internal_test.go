package delayline

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/draw"
)

const testFrame = 1000

// play offers each way a frame at every step for a time, and gives the times at which each way's frames arrived.
func play(ways []*way, step, until time.Duration) map[*way][]time.Duration {
	m, arrived := &medium{ways: ways}, map[*way][]time.Duration{}
	for now := time.Duration(0); now < until; now += step {
		m.advance(now)
		for _, w := range ways {
			m.offer(w, &packet{data: make([]byte, prefixBytes+testFrame, 1024), ipAt: prefixBytes, at: now})
		}
		for _, a := range m.landed(now, nil) {
			arrived[a.way] = append(arrived[a.way], a.at)
		}
	}
	return arrived
}

func oneWay(c Conditions) *way {
	w, _ := newWays(1, c, nil, nil)
	return w
}

func TestARadioSharesTimeAndNotBytes(t *testing.T) {
	t.Parallel()
	near := oneWay(Conditions{Rate: 1e6, AirRate: 1e6, Queue: time.Second / 10})
	far := oneWay(Conditions{Rate: 0.25e6, AirRate: 0.25e6, Queue: time.Second / 10})
	capped := oneWay(Conditions{Rate: 0.1e6, AirRate: 1e6, Queue: time.Second / 10})
	arrived := play([]*way{near, far, capped}, time.Millisecond, 10*time.Second)
	// The capped one can use a tenth of the time at most, and the others halve the rest.
	require.InDelta(t, 925, len(arrived[capped]), 75)
	rest := 10_000 - len(arrived[capped])
	require.InEpsilon(t, rest/2, len(arrived[near]), 0.01)
	require.InEpsilon(t, rest/8, len(arrived[far]), 0.01)
	require.LessOrEqual(t, near.waitingBytes, 100_000+testFrame, "a queue holds a tenth of a second")
}

func TestALinkLosesItsShareAndWandersWithinItsBounds(t *testing.T) {
	t.Parallel()
	const step = 2 * time.Millisecond
	lossy := oneWay(Conditions{Rate: math.Inf(1), Loss: 0.02})
	wandering := oneWay(Conditions{Rate: math.Inf(1), RoundTrip: 10 * time.Millisecond, Wander: 50 * time.Millisecond})
	arrived := play([]*way{lossy, wandering}, step, time.Minute)
	require.InDelta(t, 600, 30_000-len(arrived[lossy]), 75)

	least, most := never, time.Duration(0)
	for i, at := range arrived[wandering] {
		trip := 2 * (at - time.Duration(i)*step)
		least, most = min(least, trip), max(most, trip)
	}
	require.InDelta(t, 15*time.Millisecond, least, float64(5*time.Millisecond))
	require.InDelta(t, 55*time.Millisecond, most, float64(5*time.Millisecond))
}

func TestPacketsThatAreDeliveredLateAreCounted(t *testing.T) {
	t.Parallel()
	var n Internet
	n.lag.count(time.Second, []arrival{{packet: &packet{at: time.Second - TolerableLag/2}}, {packet: &packet{at: time.Second - 2*TolerableLag}}})
	packets, late := n.Lag()
	require.Equal(t, [2]int64{2, 1}, [2]int64{packets, late})
}

func TestALostFrameTakesNoOtherOfItsBunchWithIt(t *testing.T) {
	t.Parallel()
	const headers, payload, frames, firstByte = 40, 100, 16, 1 << 20
	bunch := newPacket(prefixBytes+headers+frames*payload-1, prefixBytes, 0)
	clear(bunch.data)
	bunch.data[bunchKindAt], bunch.ip()[0] = 1, 0x45
	binary.NativeEndian.PutUint16(bunch.data[frameSizeAt:], payload)
	tcp := bunch.transport()
	tcp[offsetAt], tcp[flagsAt] = 5<<4, finAndPush
	binary.BigEndian.PutUint32(tcp[sequenceAt:], firstByte)
	for i := range bunch.ip()[headers:] {
		bunch.ip()[headers+i] = byte(i / payload)
	}
	require.Equal(t, frames*(headers+payload)-1, bunch.bytes())

	var want, got []byte
	for i, dice := byte(0), draw.Seed(1).Rand(); i < frames; i++ {
		if dice.Float64() >= 0.3 {
			want = append(want, i)
		}
	}
	for _, run := range bunch.appendSurvivors(nil, 0.3, draw.Seed(1).Rand()) {
		ip, body := run.ip(), run.ip()[headers:]
		require.Zero(t, checksum(ip[:ipBytes]))
		require.EqualValues(t, len(ip), binary.BigEndian.Uint16(ip[lengthAt:]))
		require.EqualValues(t, firstByte+int(body[0])*payload, binary.BigEndian.Uint32(run.transport()[sequenceAt:]))
		require.Equal(t, body[len(body)-1] == frames-1, run.transport()[flagsAt] == finAndPush)
		got = append(got, slices.Compact(body)...)
	}
	require.Equal(t, want, got)
	require.Less(t, len(got), frames)
}
