package ap

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/purge"
	"velmora.example/roadside.git/internal/media/chunk"
)

func TestShowingARefusedPassAgainDoesNotRenewIt(t *testing.T) {
	const track = 7
	c, e := newClearance(), &embargo{purges: purge.Open("", slog.Default())}
	show := func(pass string) {
		c.doubt(&doubtedPass{pass: []byte(pass), isGood: true, permit: newPermit([]chunk.TrackID{track}, 1, time.Now().Add(time.Hour))}, []chunk.TrackID{track})
	}
	require.Equal(t, wordWait, c.doubtedFor(track).patience())
	show("first")
	require.Equal(t, 2*verdictWait, c.doubtedFor(track).patience())
	require.NoError(t, e.conclude(c, track, context.DeadlineExceeded))

	c.doubted[track].permit = permit{} // The origin has refused it.
	show("first")
	require.Equal(t, wordWait, c.doubtedFor(track).patience())
	require.Error(t, e.conclude(c, track, context.DeadlineExceeded))
	show("second")
	require.NoError(t, e.conclude(c, track, context.DeadlineExceeded))
}
