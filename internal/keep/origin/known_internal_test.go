package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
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
