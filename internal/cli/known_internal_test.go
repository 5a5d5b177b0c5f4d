package cli

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueTwoEditionsOfATimetableAreTwoLines(t *testing.T) {
	lines, err := readLines([]string{feedOf(t, "now,0,straight"), feedOf(t, "next,0,straight")}, io.Discard)
	require.NoError(t, err)
	var ids []string
	for _, line := range lines {
		ids = append(ids, line.ID)
	}
	known.Bug(t, slices.Equal(ids, []string{"r"}), "line 7 has become %v, so its name is ambiguous and its ID unknown", ids)
}

func TestKnownIssueALapsedLineIsDroppedWithNoNote(t *testing.T) {
	var notes strings.Builder
	lines, err := readLines([]string{feedOf(t, "old,0,straight", "now,1,straight")}, &notes)
	require.NoError(t, err)
	kept := slices.ContainsFunc(lines, func(line fleetapi.Line) bool { return line.Direction == "0" })
	known.Bug(t, kept || strings.Contains(notes.String(), "have ended"), "a way whose calendar has ended is gone, and the notes are %q", notes.String())
}
