package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAJoiningWithARemarkIsALeaving(t *testing.T) {
	require.Equal(t, joining, eventOf("event", "Roam to Quay"))
	known.Bug(t, eventOf("event", "Roam to West End") == joining, `"Roam to West End" is not read as a joining`)
}
