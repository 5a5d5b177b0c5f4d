package tablet

import (
	"context"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/link"
)

func TestWhatARetiredKeySignedBlocksNothingNewer(t *testing.T) {
	keys, spool := t.TempDir(), t.TempDir()
	leaked, err := trust.Init(keys)
	require.NoError(t, err)
	start := func() *Tablet {
		bundle, err := leaked.TabletBundle("bus")
		require.NoError(t, err)
		device, err := New(Config{Bundle: bundle.Public(), Locator: Gateway{}, Physics: DefaultPhysics(), Spool: spool})
		require.NoError(t, err)
		return device
	}
	record := &placement.Record{Number: placement.Number{Era: math.MaxUint32, Serial: 1}}
	record.Signature = leaked.Sign(trust.DomainPlacement, record.Message()).Signature
	stolen := trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}
	thiefs := withholdtest.New(leaked, "first")
	thiefs.Restore(math.MaxUint32)
	thiefs.Revoke(stolen.Subject(), "")
	running := start()
	site := &radio{Site: new(link.Site)}
	site.isKnown.Store(true)
	running.engine.placement.follow(site, record)
	require.NoError(t, running.withheld.List.CatchUp(t.Context(), thiefs))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	running.withheld.List.Run(stopped) // It saves once.

	folder, err := trust.OpenFolder(keys)
	require.NoError(t, err)
	for _, step := range []struct{ switched, retired bool }{{false, false}, {true, false}, {true, true}} {
		_, err = folder.Advance()
		require.NoError(t, err)
		learned, err := json.Marshal(map[string][]trust.Signed{"Steps": folder.Authority.Bundle.Steps()})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(spool, keysFile), learned, 0o600))
		trust.NewFollower(running.engine.cfg.Bundle, filepath.Join(spool, keysFile), nil)
		running.keysChanged()
		for _, device := range []*Tablet{running, start()} {
			require.Equal(t, step.retired, device.engine.placement.number().IsZero())
			require.Equal(t, step.switched, device.withheld.List.Wants() == withheld.Version{}, "the list is then fetched whole")
			require.True(t, device.withheld.List.Revokes(stolen))
		}
	}
}
