package tablet

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/wire"
)

const (
	// steerMargin is the rate of an answer over that of the rung that the tablet wants. hls.js steps up
	// only with 1.43 times a rung's rate, and would take the next rung with 2.1.
	steerMargin = 1.7
	steerPieces = 16
)

// serveSteered gives the player the rung that it asked for, at a rate that should make it ask for the
// tablet's choice next. It reports false for a track that is not in the main ladder.
func serveSteered(w http.ResponseWriter, r *http.Request, view *View, track int, index int32) (bool, error) {
	tracks, asked := view.edition.mainLadder(), time.Now()
	if !slices.Contains(tracks, track) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), chunkTimeout)
	defer cancel()
	ladder := view.feedOf(tracks...)
	b, wanted, err := ladder.play(ctx, index, pace{patience: ladderPatience})
	if err == nil && tracks[wanted.Rung] != track {
		own := view.feedOf(track)
		b, _, err = own.play(ctx, index, pace{patience: sidePatience})
		view.tablet.mu.Lock()
		own.rest()
		view.tablet.mu.Unlock()
	}
	if err != nil {
		return true, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	c := ladder.chunk(wanted)
	takes := seconds(c.Duration().Seconds() * float64(len(b)) / float64(c.Size) / steerMargin)
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	for i := range steerPieces {
		_, _ = w.Write(b[len(b)*i/steerPieces : len(b)*(i+1)/steerPieces])
		_ = http.NewResponseController(w).Flush()
		pause.For(ctx, time.Until(asked.Add(takes*time.Duration(i+1)/(steerPieces-1))))
	}
	return true, nil
}
