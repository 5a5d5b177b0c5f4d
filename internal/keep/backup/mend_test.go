package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFolderThatIsNoBackupMendsNothing(t *testing.T) {
	empty := t.TempDir()
	for _, dir := range []string{empty, filepath.Join(empty, "absent")} {
		_, err := Mend(t.Context(), nil, dir) // The origin is not asked.
		require.ErrorContains(t, err, dir+" has no backup")
	}
}
