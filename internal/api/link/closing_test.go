package link

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listen reads at the sender, as net/http does.
func listen(sender io.Reader) {
	go func() { _, _ = io.Copy(io.Discard, sender) }()
}

func TestACreditThatCannotBeSentLosesNothingThatHasCome(t *testing.T) {
	const size = 60 << 10
	client, server := newRig(t, "127.0.0.1:0", Options{}).pair()
	pass(t, server, client, 2_000_000)
	listen(server)
	_, err := server.Write(make([]byte, size))
	require.NoError(t, err)
	Under(server).AwaitArrival(t.Context())
	require.NoError(t, server.Close())
	for i := range 3 {
		Under(client).ReadAhead(100<<10 + i)
		time.Sleep(100 * time.Millisecond)
	}
	_, err = io.CopyN(io.Discard, client, size)
	require.NoError(t, err)
}

func TestASenderThatAwaitsArrivalMayCloseWhileCreditsCome(t *testing.T) {
	const size, piece = 1 << 20, 16 << 10
	for _, lanes := range []int{1, 1, 1, 4, 4, 4} {
		client, server := newRig(t, "127.0.0.1:0", Options{}).pair()
		openLanes(t, server, client, lanes)
		Under(client).ReadAhead(300 << 10)
		listen(server)
		go func() {
			_, _ = server.Write(make([]byte, size)) // The reader finds a failure.
			Under(server).AwaitArrival(t.Context())
			_ = server.Close()
		}()
		for range size / piece {
			_, err := io.CopyN(io.Discard, client, piece)
			require.NoError(t, err)
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func TestASenderThatWaitsForCreditNoticesThatItsReaderHasGone(t *testing.T) {
	client, server := newRig(t, "127.0.0.1:0", Options{}).pair()
	pass(t, server, client, 200_000)
	Under(client).ReadAhead(32 << 10)
	listen(server)
	time.Sleep(200 * time.Millisecond)
	time.AfterFunc(300*time.Millisecond, func() { _ = client.NetConn().Close() })
	defer time.AfterFunc(20*time.Second, func() { _ = Under(server).Close() }).Stop()
	began := time.Now()
	_, err := server.Write(make([]byte, 8<<20))
	require.Error(t, err)
	require.Less(t, time.Since(began), 10*time.Second)
}

// A busy reader sends one credit for much that it has read.
func TestASenderWhoseReaderHasCaughtUpHasOnlyItsCredit(t *testing.T) {
	const written, ahead = 1 << 20, 32 << 10
	c := newConn(nil)
	c.credit.written = written
	c.setLimit(ahead)
	c.setLimit(2 * ahead)
	require.EqualValues(t, written+ahead/2, c.credit.limit, "it goes on at half the pace while it is far ahead")
	c.setLimit(written + ahead)
	require.EqualValues(t, written+ahead, c.credit.limit)
}
