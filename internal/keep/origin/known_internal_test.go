package origin

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// The node would see the same if the pass were two days old, and its own clock were the wrong one.
func TestKnownIssueAPassEndsEarlyInATieOfClocks(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	pass, err := originapi.Lookup{State: originapi.Live, At: time.Now().Add(-time.Minute).Unix()}.Sign(authority)
	require.NoError(t, err)
	clock := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 2, nil))
	clock.readings[clock.group.All[0]] = voterWith(t, twoDays, 0)
	n := &passChecker{list: noList(), config: &Config{Authority: authority}, clock: clock}
	_, isGood := n.passOf(reader{Grounds: originapi.Grounds{Pass: pass}})
	known.Bug(t, isGood, "a pass of a minute ago counts for nothing, beside one clock that is two days ahead")
}

// Another node's handshake has a gate of its own. A site's could bring the look-ups of hundreds of tablets on one connection.
func TestKnownIssueACrowdOfTabletsShutsOutASitesHandshake(t *testing.T) {
	t.Parallel()
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	site, err := authority.Issue(trust.RoleAP, "quay")
	require.NoError(t, err)
	gates := newGates(&Config{Authority: authority}, func(string) {})
	gateOf := func(who trust.Dialer) *wire.Gate {
		return gates.forHandshake(&tls.ClientHelloInfo{ServerName: who.OriginTLS().ServerName})
	}
	defer crowd(t, gateOf(authority.Bundle))()
	err = gateOf(site).Queue(t.Context())
	known.Bug(t, err == nil, "while tablets have every turn, an access point's handshake ends with: %v", err)
}
