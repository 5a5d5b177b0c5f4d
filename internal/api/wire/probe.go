package wire

import (
	"context"
	"net"
	"time"
)

// probingDialer asks after a quiet connection every second, the least that TCP allows. It gives one up
// after 30 probes with no answer, which outlasts a caller's own wait.
var probingDialer = net.Dialer{
	Timeout:         5 * time.Second,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 30},
}

// DialProbing is a DialFunc whose connections fail as soon as a machine is back from a power loss. Such
// a machine closes nothing, so a request that waits for its answer learns of it only by sending, and
// Go's first probe comes after 15 s. It is for the few clients that publish, not for a city of them.
func DialProbing(ctx context.Context, network, address string) (net.Conn, error) {
	return Dialer(&probingDialer)(ctx, network, address)
}

// peerSilence is how long another node's machine may acknowledge nothing.
const peerSilence = 5 * time.Second

// DialPeer is DialProbing for calls between an origin's nodes. Its connections end after 5 s in which the other machine has
// answered no packet, as behind a firewall that has forgotten them. One that is only slow to read keeps them.
func DialPeer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := DialProbing(ctx, network, address)
	if err == nil {
		giveUpOnceUnheard(conn, peerSilence)
	}
	return conn, err
}

// ProbeAndGiveUpAfter is GiveUpAfter for a connection that may have nothing to send. It is probed every second.
func ProbeAndGiveUpAfter(conn net.Conn, silence time.Duration) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		probes := probingDialer.KeepAliveConfig
		probes.Count = int(silence / probes.Interval)
		_ = tcp.SetKeepAliveConfig(probes) // It fails only for a connection that is already gone.
	}
	GiveUpAfter(conn, silence)
}
