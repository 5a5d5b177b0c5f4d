package link

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
)

// dialAfter connects through a Wi-Fi that loses all that is sent before it has associated. It gives
// the time that this took, and the far ends of all connections that were made.
func dialAfter(t *testing.T, associated, roundTrip time.Duration) (time.Duration, chan net.Conn) {
	began, made := time.Now(), make(chan net.Conn, 100)
	dialer := &roamingDialer{dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		if time.Since(began) < associated {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		pause.For(t.Context(), roundTrip)
		near, far := net.Pipe()
		made <- far
		return near, nil
	}}
	conn, err := dialer.connect(t.Context(), "tcp", "gateway:7410")
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	return time.Since(began), made
}

func TestAGatewayIsFoundSoonAfterTheWiFiAssociates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took, made := dialAfter(t, 400*time.Millisecond, 10*time.Millisecond)
		require.Less(t, took, 600*time.Millisecond)
		require.Len(t, made, 1)
	})
}

func TestASlowGatewayIsReachedAndKeepsNoSpareConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 400 * time.Millisecond
		took, made := dialAfter(t, 0, roundTrip)
		require.Equal(t, roundTrip, took)
		time.Sleep(roundTrip)
		attempts := len(made)
		require.Contains(t, []int{8, 9}, attempts, "one every 50 ms, of which the last falls at the answer")
		for range attempts {
			_, err := (<-made).Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		}
	})
}

// Clearing the hardware address fails the attempt that was waiting for it.
func TestAnAttemptThatTheNextHasFailedDoesNotEndTheDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 160 * time.Millisecond
		began := time.Now()
		dialer := &roamingDialer{dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if time.Since(began)+AskEvery < roundTrip {
				pause.For(ctx, AskEvery)
				return nil, syscall.EHOSTUNREACH
			}
			near, _ := net.Pipe()
			return near, nil
		}}
		conn, err := dialer.connect(t.Context(), "tcp", "gateway:7410")
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	})
}
