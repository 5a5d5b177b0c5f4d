package wire

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// beginLongHeader sends 15 kB of one, and not its end.
func (r *rig) beginLongHeader() client {
	c := r.dial("10.0.0.1", "http/1.1")
	_, _ = io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("a:\n", 5000)) // It may be dropped.
	synctest.Wait()
	return c
}

func TestALongHeaderCountsForItsMemoryBeforeItHasEnded(t *testing.T) {
	withRig(t, testLimits, func(r *rig) {
		first, second := r.beginLongHeader(), r.beginLongHeader()
		require.NotEqual(t, first.dropped.Load(), second.dropped.Load())
	})
}

func TestOnlyACallerWithACredentialGetsALongHeadersRoomBack(t *testing.T) {
	for _, isKnown := range []bool{false, true} {
		withRig(t, testLimits, func(r *rig) {
			if isKnown {
				tablet, err := r.authority.TabletBundle("bus")
				require.NoError(t, err)
				r.config = tablet.APTLS("")
			}
			first := r.beginLongHeader()
			_, err := io.WriteString(first, "\r\n")
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, status(first))
			second := r.beginLongHeader()
			require.Equal(t, isKnown, !first.dropped.Load() && !second.dropped.Load())
		})
	}
}
