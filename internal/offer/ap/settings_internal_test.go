package ap

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
)

func TestABackhaulIsRaisedOnlyWhileTheOriginAnswers(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	credential, err := authority.Issue(trust.RoleAP, "a")
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		mbps := 20.0
		cfg := Config{Dir: t.TempDir(), Credential: credential, Links: serve.Config{BackhaulRate: scenario.BytesPerSecond(mbps)}}
		s := &settings{env: &env{cfg: cfg, log: slog.New(slog.DiscardHandler)}}
		s.setBackhaul = func(rate float64) { mbps = rate / scenario.BytesPerSecond(1) }
		s.recall()
		for _, step := range []struct {
			value           string
			inTouch, cutOff float64
		}{{"500", 500, 20}, {"5", 5, 5}, {"0", 20, 20}, {"NaN", 20, 20}, {"40", 40, 20}, {"", 20, 20}} {
			s.Take(&fleetapi.Told{Own: device.Settings{Values: device.Values{"backhaul-mbps": step.value, "of-a-later-release": "1"}}})
			s.apply(true)
			time.Sleep(30 * time.Second)
			s.apply(false)
			require.Equal(t, step.inTouch, mbps, "%q, through an election", step.value)
			time.Sleep(40 * time.Second)
			s.apply(false)
			require.Equal(t, step.cutOff, mbps, "%q, without the origin", step.value)
		}
	})
}
