package tabletcmd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACapIsASizeWithAUnit(t *testing.T) {
	for text, want := range map[string]int64{"": 0, "500MB": 500e6, "2.5 gb": 2.5e9, "1GiB": 1 << 30} {
		got, err := parseCap(text)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	for _, text := range []string{"5", "0GB", "-1GB", "2,5GB", "1.2.3GB", "99999999TB"} {
		_, err := parseCap(text)
		require.ErrorContains(t, err, "such as 500MB", text)
	}
}
