package apapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The sender says nothing more until each burst has been read, so no later packet could wake the reader.
func TestAGathererGivesTheEndOfEveryBurst(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := listener.Accept()
	require.NoError(t, err)

	g, noise := &gatherer{Conn: near}, rand.NewChaCha8([32]byte{})
	room := make([]byte, 8*gatherBytes)
	for _, size := range []int{gatherAfter, 1, gatherAfter, gatherBytes - 1, 4*gatherBytes + 1, 1, gatherAfter} {
		burst := make([]byte, size)
		_, _ = noise.Read(burst)
		time.AfterFunc(gatherTime/3, func() { _, _ = far.Write(burst) })
		n, err := io.ReadAtLeast(g, room, size)
		require.NoError(t, err)
		require.True(t, bytes.Equal(burst, room[:n]))
	}
	require.NoError(t, far.Close())
	_, err = g.Read(room)
	require.ErrorIs(t, err, io.EOF)
}

// timedOut is an app's connection that has ended for good, with a time-out as the cause.
type timedOut struct {
	net.Conn
	reads int
}

func (c *timedOut) Read([]byte) (int, error) {
	if c.reads++; c.reads > 100 {
		return 0, errors.New("still being read")
	}
	return 0, fmt.Errorf("the link has ended: %w", os.ErrDeadlineExceeded)
}

func (*timedOut) SetReadDeadline(time.Time) error { return nil }

func TestAGathererPassesOnATimeOutThatIsNotItsOwn(t *testing.T) {
	_, err := (&gatherer{Conn: &timedOut{}}).Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
