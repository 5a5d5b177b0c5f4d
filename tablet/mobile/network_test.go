package mobile

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// patchy gives a name three addresses. Connections to the first two hang until the test ends.
type patchy struct {
	ctx   context.Context
	tries atomic.Int32
}

func (p *patchy) Resolve(string, string) (string, error) {
	return "127.0.0.1, 127.0.0.1, 127.0.0.1", nil
}

func (p *patchy) Bind(string, int32) error {
	if p.tries.Add(1) > 2 {
		return nil
	}
	<-p.ctx.Done()
	return errors.New("no answer")
}

func TestSilentAddressesHoldUpNoLaterOne(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	conn, err := dialer{&patchy{ctx: ctx}, Cellular}.dial(ctx, "tcp", "origin.invalid:"+port)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
