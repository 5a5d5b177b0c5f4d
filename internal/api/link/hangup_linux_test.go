package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TLS says goodbye in a record, and reads nothing after it. So no Read meets the connection's end.
func TestASenderThatWaitsForCreditNoticesAnOrderlyHangUp(t *testing.T) {
	t.Parallel()
	for _, lanes := range []int{1, 4} {
		client, server := newRig(t, "127.0.0.1:0", Options{}).pair()
		pass(t, server, client, 200_000)
		openLanes(t, server, client, lanes)
		listen(server)
		Under(client).ReadAhead(32 << 10)
		sender := Under(server)
		require.Eventually(t, func() bool {
			sender.mu.Lock()
			defer sender.mu.Unlock()
			return sender.credit.limit < sender.credit.written+64<<10
		}, time.Minute, time.Millisecond)
		time.AfterFunc(300*time.Millisecond, func() { _ = client.Close() })
		givenUp := time.AfterFunc(20*time.Second, func() { _ = sender.Close() })
		_, err := server.Write(make([]byte, 8<<20))
		require.Error(t, err)
		require.True(t, givenUp.Stop(), "it waited until it was closed")
	}
}
