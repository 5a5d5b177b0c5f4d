package origin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAWordOnOneRestoreThatArrivesAfterTheNextIsRefused(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
	require.NoError(t, err)
	restoreInPlace(t, c, saved)
	earlier, err := c.Operator.Marked(t.Context())
	require.NoError(t, err)
	restoreInPlace(t, c, saved)
	for _, path := range []string{originapi.PathVouch, originapi.PathReopen} {
		assert.Equal(t, http.StatusPreconditionFailed, wire.Status(c.Operator.Command(earlier, path, struct{}{}, nil)), path)
	}
	for _, path := range []string{originapi.PathVouch, originapi.PathReopen} {
		require.NoError(t, c.Operator.Command(t.Context(), path, struct{}{}, nil))
	}
}
