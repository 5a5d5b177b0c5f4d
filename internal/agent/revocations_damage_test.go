package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/agent"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/trust"
)

func TestAFlippedBitInTheSavedRevocationsIsRefusedOrChangesNothing(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	list := authority.WithNotice(trust.RevocationList{
		Version: trust.ListVersion{Era: 1, Revision: 9},
		Only:    map[string]string{"ap/stolen": "", "monitor/left": ""},
	})
	whole, err := fleetapi.Pack(list)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "revocations")
	for bit := range 8 * len(whole) {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.NoError(t, os.RemoveAll(path+".copy"))
		var inForce trust.Revocations
		saved := agent.NewRevocations(path, authority.Bundle, &inForce)
		if saved.Load() != nil {
			require.Zero(t, saved.Version(), "the origin then sends its own")
			require.True(t, inForce.Unknown.Load())
			require.NoError(t, os.WriteFile(path+".copy", whole, 0o600))
			require.NoError(t, saved.Load())
		}
		require.False(t, inForce.Unknown.Load())
		require.Equal(t, list.Version, saved.Version(), "bit %d", bit)
		require.True(t, inForce.Revoked(trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}), "bit %d", bit)
		require.True(t, inForce.Revoked(trust.Identity{Role: trust.RoleMonitor, Name: "left", Serial: "1"}), "bit %d", bit)
	}
}
