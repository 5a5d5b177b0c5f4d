package wire

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

// A stillLobby gives turns only when a test says so.
type stillLobby struct {
	*lobby
	t         *testing.T
	authority *trust.Authority
	shed      atomic.Int32
	named     chan string
}

func newStillLobby(t *testing.T, seats int64) *stillLobby {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	node, err := authority.Issue(trust.RoleOrigin, "origin1")
	require.NoError(t, err)
	port, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	s := &stillLobby{t: t, authority: authority, named: make(chan string, 100)}
	limits := Limits{Claim: node.Claim, turnstile: newTurnstile(), Shed: func(string) { s.shed.Add(1) }, TurnedAway: func(host string) { s.named <- host }}
	listener, _ := limits.newLobby(port, newRoom(seats, nil))
	s.lobby = listener.(*lobby)
	t.Cleanup(func() {
		require.NoError(t, s.Close())
		limits.turnstile.stop()
		require.Zero(t, s.waiting.Load(), "descriptors are left open")
	})
	return s
}

// call returns once the lobby has a hello. It gives the caller's address, and what is closed when the server hangs up.
func (s *stillLobby) call(role trust.Role) (address string, ended chan struct{}) {
	credential, err := s.authority.Issue(role, "caller")
	require.NoError(s.t, err)
	seen := func() int {
		turns := s.limits.turnstile
		turns.mu.Lock()
		defer turns.mu.Unlock()
		count := int(s.shed.Load())
		for _, queue := range turns.queues {
			count += len(queue)
		}
		return count
	}
	before := seen()
	conn, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", s.Addr().String())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	ended = make(chan struct{})
	go func() {
		defer close(ended)
		_ = tls.Client(conn, credential.OriginTLS()).HandshakeContext(context.Background())
	}()
	require.Eventually(s.t, func() bool { return seen() > before }, time.Minute, time.Millisecond)
	return conn.LocalAddr().String(), ended
}

func TestNodesThenStaffThenSitesGetInAheadOfTablets(t *testing.T) {
	s := newStillLobby(t, 100)
	var addresses []string
	for _, role := range []trust.Role{trust.RoleTablet, trust.RoleAP, trust.RolePublisher, trust.RoleOrigin} {
		address, _ := s.call(role)
		addresses = append([]string{address}, addresses...)
	}
	for _, address := range addresses {
		go s.limits.turnstile.beginRound(1)[0].admit()
		conn, err := s.Accept()
		require.NoError(t, err)
		require.Equal(t, address, conn.RemoteAddr().String())
		require.True(t, s.lastHadTurn)
		var first [1]byte
		_, err = conn.Read(first[:])
		require.NoError(t, err)
		require.EqualValues(t, handshakeRecord, first[0], "its hello is still to be read")
		require.NoError(t, conn.Close())
	}
}

func TestAFullLobbyHangsUpOnItsOldestTablet(t *testing.T) {
	s := newStillLobby(t, 3)
	s.call(trust.RoleAP)
	_, oldest := s.call(trust.RoleTablet)
	s.call(trust.RoleTablet)
	s.call(trust.RoleTablet)
	<-oldest
	require.Equal(t, "127.0.0.1", <-s.named, "a site of an earlier release claims nothing")
	require.EqualValues(t, 3, s.waiting.Load())
}

func TestWhatIsNoWholeHelloPassesALobbyWithNoTurn(t *testing.T) {
	s := newStillLobby(t, 100)
	for _, first := range []string{"GET / HTTP/1.1\r\n", "\x16", "\x16\x03\x01\x00\x09part"} {
		caller, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.Addr().String())
		require.NoError(t, err)
		_, err = caller.Write([]byte(first))
		require.NoError(t, err)
		conn, err := s.Accept()
		require.NoError(t, err)
		require.False(t, s.lastHadTurn)
		require.NoError(t, conn.Close())
		require.NoError(t, caller.Close())
	}
}
