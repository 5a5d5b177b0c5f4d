package delayline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATrunkCountsLateAndLostPackets(t *testing.T) {
	var trunk Trunk
	var end farEnd
	const ms = time.Millisecond
	for _, p := range []struct {
		number       int64
		sentAt, took time.Duration
	}{{1, 0, 3 * ms}, {2, 10 * ms, ms}, {5, 40 * ms, ms}, {3, 20 * ms, 30 * ms}, {6, time.Hour, 500 * ms}} {
		sent := readLabel(label{number: p.number, sentAt: p.sentAt}.appendTo(nil))
		trunk.count(&end, sent, time.Minute+p.sentAt+p.took) // This machine's clock is ahead.
	}
	packets, late, lost := trunk.Lag()
	require.EqualValues(t, 6, packets)
	require.EqualValues(t, 1, late, "the third, but not the last, which clocks that drift explain")
	require.EqualValues(t, 1, lost, "the fourth")
}
