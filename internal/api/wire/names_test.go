package wire

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"velmora.example/roadside.git/internal/base/pause"
)

// nameServer gives any name the address 127.0.0.host, or none if that is 0, after some time.
type nameServer struct {
	takes atomic.Int64
	host  atomic.Int32
}

func (s *nameServer) answer(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	var m dnsmessage.Message
	query, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
	if m.Unpack(query) != nil || !pause.For(ctx, time.Duration(s.takes.Load())) {
		return
	}
	m.Response, m.Authoritative = true, true
	if q := m.Questions[0]; s.host.Load() == 0 {
		m.RCode = dnsmessage.RCodeNameError
	} else if q.Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: q.Name, Type: q.Type, Class: q.Class}
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, byte(s.host.Load())}}}}
	}
	packed, _ := m.Pack()
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
}

// dialler gives a dial of one name that waits for so long. It makes no connection, and gives the address that it would have gone to.
func (s *nameServer) dialler(t *testing.T, within time.Duration) func() (address string) {
	var dialled atomic.Value
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go s.answer(t.Context(), far)
		return near, nil
	}}
	dial := Dialer(&net.Dialer{Timeout: within, Resolver: resolver, Control: func(_, address string, _ syscall.RawConn) error {
		dialled.Store(address)
		return syscall.ECONNREFUSED
	}})
	return func() string {
		dialled.Store("")
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		_, err := dial(ctx, "tcp", "origin.example.:7400")
		require.Error(t, err)
		return dialled.Load().(string)
	}
}

func TestANameServerThatIsSlowerThanAnyDialHoldsUpOnlyTheFirst(t *testing.T) {
	_, _ = (&net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, io.EOF }}).
		LookupHost(t.Context(), "origin.example.") // The resolver's own channels must be made outside virtual time.
	synctest.Test(t, func(t *testing.T) {
		const slow = 900 * time.Millisecond // under the least that resolv.conf can allow
		var s nameServer
		s.takes.Store(int64(slow))
		s.host.Store(1)
		dial := s.dialler(t, slow/3)
		require.Empty(t, dial())
		time.Sleep(2 * slow)
		require.Equal(t, "127.0.0.1:7400", dial())

		s.host.Store(2)
		time.Sleep(2 * slow)
		require.Equal(t, "127.0.0.2:7400", dial(), "the name has moved")
		time.Sleep(2 * slow)
		s.takes.Store(0)
		s.host.Store(3)
		require.Equal(t, "127.0.0.3:7400", dial(), "a quick answer is never passed over for an earlier one")
		s.host.Store(0)
		require.Empty(t, dial(), "the name is gone")
	})
}
