package holder_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFillingAheadIsUrgentOnlyIfPressedAndStaysSoThroughARestart(t *testing.T) {
	for _, pressed := range []bool{false, true} {
		r, o := newRig(t, 1e6), order(1, 1, lanes(), nil, lanes(0))
		o.Urgent, o.Pressed = true, pressed
		r.take(o)
		r.restart()
		fills := r.fill()
		require.NotEmpty(t, fills)
		for _, f := range fills {
			require.Equal(t, pressed, f.Urgent)
		}
	}
}
