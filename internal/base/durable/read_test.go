package durable_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/durable"
)

func TestReadFileRefusesAnOversizedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("four"), 0o600))
	data, err := durable.ReadFile(path, 4)
	require.NoError(t, err)
	require.Equal(t, "four", string(data))
	for _, large := range []string{path, "/dev/zero"} {
		_, err = durable.ReadFile(large, 3)
		require.ErrorContains(t, err, "is larger than")
	}
}
