package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/revocation"
	"velmora.example/roadside.git/internal/trust"
)

func TestWhatTheDiskRefusedIsSavedOnceItCanBe(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "not there yet")
	revocations, catalogue := filepath.Join(dir, "revocations"), filepath.Join(dir, "catalogue")
	a := New(Config{
		Revocations: revocation.New(revocations, authority.Bundle, new(trust.Revocations)),
		Openness:    LoadOpenness(catalogue, authority.Bundle, new(atomic.Bool)),
		Log:         slog.New(slog.DiscardHandler),
	})
	list := authority.Seal(trust.RevocationList{Version: trust.ListVersion{Era: 1, Revision: 9}, Only: map[string]string{"tablet/stolen": ""}})
	a.hear(&fleetapi.News{Revocations: list, OpenCatalogue: new(true)})
	require.NoError(t, os.Mkdir(dir, 0o700))
	a.hear(&fleetapi.News{})

	var revoked trust.Revocations
	require.NoError(t, revocation.New(revocations, authority.Bundle, &revoked).Load())
	require.True(t, revoked.Revoked(trust.Identity{Role: trust.RoleTablet, Name: "stolen", Serial: "1"}))
	var open atomic.Bool
	LoadOpenness(catalogue, authority.Bundle, &open)
	require.True(t, open.Load())
}
