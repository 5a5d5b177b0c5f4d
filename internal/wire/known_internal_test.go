package wire

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

// The leader believes in no loss while a node names a host that it turns away, for up to 5 minutes.
func TestKnownIssueAnUnfinishedHandshakePassesForAnAccessPoint(t *testing.T) {
	limits, named := testLimits, make(chan string, 1)
	limits.Connections = 1
	limits.TurnedAway = func(host string) { named <- host }
	withRig(t, limits, func(r *rig) {
		const handshakeRecord = 22
		_, err := r.dial("192.0.2.1", "h2").NetConn().Write([]byte{handshakeRecord})
		require.NoError(t, err)
		time.Sleep(briefWait)
		require.Equal(t, http.StatusOK, status(r.ask("192.0.2.2", "/", 0)))
	})
	known.Bug(t, len(named) == 0, "a stranger who sent one byte is reported as turned away, which puts repair off")
}
