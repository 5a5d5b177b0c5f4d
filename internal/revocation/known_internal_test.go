package revocation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

// Only the origin can sign a whole list, and such a tablet takes nothing else.
func TestKnownIssueACutOffSiteGivesAnOldTabletTheListFromBeforeARevocation(t *testing.T) {
	b := newBench(t)
	before := b.sign(whole, at(1, 5), "")
	require.NoError(t, b.Take(before, b.sign(at(1, 5), at(1, 6), "", "stolen")))
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	given, err := b.bundle.OpenNotice(b.WholeNotice(ctx))
	require.NoError(t, err)
	known.Bug(t, len(given.Only) > 0, "an access point that knows of a revocation gives the whole list from before it")
}

// The machine is then just as one that lost power before the revocation.
func TestKnownIssueARevocationThatNoDiskTookIsForgottenAtAPowerCut(t *testing.T) {
	b := newBench(t)
	t.Setenv("TMPDIR", t.TempDir())
	require.NoError(t, b.restart())
	b.revokeOnADeadDisk()
	t.Setenv("TMPDIR", t.TempDir())
	err := b.restart()
	known.Bug(t, err != nil || b.refuses("stolen", "1"), "after a power cut the list from before the revocation is taken for the latest")
}
