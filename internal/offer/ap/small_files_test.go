package ap

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestAFlippedBitInTheCredentialIsRefusedOrChangesNothing(t *testing.T) {
	t.Parallel()
	credential := newOrigin(t).issue(trust.RoleAP, "0")
	path := filepath.Join(t.TempDir(), "ap.pem")
	whole := credential.PEM()
	for off := range whole {
		damaged := slices.Clone(whole)
		damaged[off] ^= 1 << (off % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		loaded, err := trust.LoadCredential(path)
		if err != nil {
			require.ErrorContains(t, err, path)
			continue
		}
		require.Equal(t, string(whole), string(loaded.PEM()), "byte %d", off)
	}
}
