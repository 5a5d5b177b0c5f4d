package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueARestartForgetsAWriteThatAPurgeOvertook(t *testing.T) {
	const before, purge = 4, 5
	disk, err := blob.OpenDisk(t.TempDir(), 0)
	require.NoError(t, err)
	shelf := shelvesOf(disk, disk, disk)[0]
	require.NoError(t, shelf.putOn(t.Context(), shelf.group.Self, []blob.Object{blob.NewObject([]byte("purged"))}, before))
	restarted := shelvesOf(disk, disk, disk)[0]
	require.True(t, shelf.Purges.Overtook(purge))
	known.Bug(t, restarted.Purges.Overtook(purge), "no sweep is owed for the late write")
}
