package link

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// firewall passes connections on to an address. It resets one that is not TLS when the first answer to it comes.
func firewall(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		first := make([]byte, 1)
		_, _ = io.ReadFull(io.TeeReader(near, far), first)
		go func() { _, _ = io.Copy(far, near) }()
		if first[0] == kindHandshake {
			_, _ = io.Copy(near, far)
			return
		}
		_, _ = far.Read(first)
		_ = near.(*net.TCPConn).SetLinger(0)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String()
}

// download has a new connection ask for lanes, and gives the error of the bytes that follow.
func (r *rig) download(dial DialFunc, address string) error {
	const size = 16 << 20
	client, server := r.connect(dial, Offer(r.client), address)
	defer client.NetConn().Close()
	go func() {
		defer server.NetConn().Close()
		Under(server).ask(4)
		for began := time.Now(); Under(server).usable() < 4 && time.Since(began) < time.Second; {
			time.Sleep(time.Millisecond)
		}
		_, _ = server.Write(make([]byte, size))
	}()
	_, err := io.CopyN(io.Discard, client, size)
	return err
}

func TestADiallerDoesWithoutLanesWhereAFirewallCutsThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, "127.0.0.1:0", Options{})
	dial := Dialer(new(net.Dialer).DialContext)
	walled, failed := firewall(t, r.Addr().String()), 0
	for range mostFailures + 2 {
		if r.download(dial, walled) != nil {
			failed++
		}
	}
	require.LessOrEqual(t, failed, mostFailures)

	for range mostFailures + 1 { // Another address keeps its lanes.
		client, server := r.connect(dial, Offer(r.client), r.Addr().String())
		openLanes(t, server, client, 4)
		pass(t, server, client, 4<<20)
		require.NoError(t, client.NetConn().Close())
	}
}
