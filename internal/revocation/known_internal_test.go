package revocation

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

// A tablet that knows no changes to lists asks for the whole one, once for each connection.
func TestKnownIssueAnOldTabletIsGivenTheListFromBeforeARevocation(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	before := b.WholeNotice()
	require.NoError(t, b.Take(b.sign(at(1, 5), at(1, 6), "", "stolen")))
	require.True(t, b.refuses("stolen", "1"))
	known.Bug(t, !reflect.DeepEqual(before, b.WholeNotice()), "an access point that knows of a revocation gives the whole list from before it")
}
