package ap

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestACrowdThatHasWaitedTooLongIsDroppedAndAFewAreNot(t *testing.T) {
	t.Parallel()
	const callers = 3 * crowdedAt
	shed := 0
	j := joins{Listener: listen(t), handshakes: wire.NewGate(1, joinWait, func() {}), shed: func() { shed++ }}
	j.gap = func() time.Duration { return 0 }
	defer j.Close()
	for range callers {
		conn, err := net.Dial("tcp", j.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
	}
	time.Sleep(joinWait + 50*time.Millisecond)
	conn, err := j.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, callers-crowdedAt, shed)
}

// Otherwise a queue that has once grown longer than its callers' patience is served only where they have just left.
func TestHangingUpDoesNotMakeACallerLookNew(t *testing.T) {
	t.Parallel()
	const callers = 3 * crowdedAt
	shed := 0
	j := joins{Listener: listen(t), handshakes: wire.NewGate(1, joinWait, func() {}), shed: func() { shed++ }}
	j.gap = func() time.Duration { return 0 }
	defer j.Close()
	var waiting []net.Conn
	for range callers {
		conn, err := net.Dial("tcp", j.Addr().String())
		require.NoError(t, err)
		_, err = conn.Write([]byte("hello"))
		require.NoError(t, err)
		waiting = append(waiting, conn)
	}
	time.Sleep(joinWait + 50*time.Millisecond)
	for _, conn := range waiting {
		require.NoError(t, conn.Close())
	}
	conn, err := j.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, callers-crowdedAt, shed)
}
