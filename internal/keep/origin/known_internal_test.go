package origin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/model/pacing"
)

// The node would see the same if the pass were two days old, and its own clock were the wrong one.
func TestKnownIssueAPassEndsEarlyInATieOfClocks(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	pass, err := originapi.Lookup{State: originapi.Live, At: time.Now().Add(-time.Minute).Unix()}.Sign(authority)
	require.NoError(t, err)
	clock := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 2, nil))
	clock.readings[clock.group.All[0]] = voterWith(t, twoDays, 0)
	n := &passChecker{config: &Config{Authority: authority}, clock: clock}
	_, isGood := n.passOf(reader{Grounds: originapi.Grounds{Pass: pass}})
	known.Bug(t, isGood, "a pass of a minute ago counts for nothing, beside one clock that is two days ahead")
}

func TestKnownIssueOneTabletWithManyConnectionsHasADistrictPaced(t *testing.T) {
	pacer, now, district := newCellularPacer(), time.Now(), pacing.Group{District: 1}
	for tablet := range 20 {
		pacer.hear(now, fmt.Sprintf("10.0.0.%d:1", tablet), pacing.News{Group: district, Rate: 1e6})
	}
	now = now.Add(2 * time.Second)
	for port := range 100 {
		pacer.hear(now, fmt.Sprintf("10.0.1.1:%d", port), pacing.News{Group: district, Rate: 1e4})
	}
	horizon := pacer.hear(now.Add(2*time.Second), "10.0.0.1:1", pacing.News{Group: district})
	known.Bug(t, horizon > 300, "one tablet has narrowed the horizon of twenty to %.0f s", horizon)
}
