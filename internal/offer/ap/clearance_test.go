package ap

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
)

func TestShowingARefusedPassAgainDoesNotRenewIt(t *testing.T) {
	const track = 7
	c := newClearance()
	show := func(pass string) {
		c.doubt(&doubtedPass{pass: []byte(pass), isGood: true, until: time.Now().Add(clearanceLife)}, []chunk.TrackID{track})
	}
	require.Equal(t, wordWait, c.patience(track))
	show("first")
	require.Equal(t, 2*verdictWait, c.patience(track))
	require.NoError(t, c.excuse(track, context.DeadlineExceeded))

	c.doubted[track].until = time.Time{} // The origin has refused it.
	show("first")
	require.Equal(t, wordWait, c.patience(track))
	require.Error(t, c.excuse(track, context.DeadlineExceeded))
	show("second")
	require.NoError(t, c.excuse(track, context.DeadlineExceeded))
}
