package fleet_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

func TestNoDiskGoesToARungAboveTheCentralScreen(t *testing.T) {
	t.Parallel()
	r := newTown(t, 1, fleet.Config{})
	r.settle()
	p, err := publish.SyntheticLadder("ladder", 1, chunks, []int{chunkBytes, chunkBytes / 2, chunkBytes / 4}, 4)
	require.NoError(t, err)
	top := &p.Manifest.File(p.Manifest.Entry).Parts[0].Inline
	for _, height := range []int{1080, 720, 360} {
		*top = bytes.Replace(*top, []byte(":BANDWIDTH"), fmt.Appendf(nil, ":RESOLUTION=%dx%d,BANDWIDTH", height*16/9, height), 1)
	}
	sent, err := publish.Send(t.Context(), r.Operator, p, 1000, nil)
	require.NoError(t, err)
	p.Manifest.SetVersion(sent.Version)
	setScreen := func(size string) {
		require.NoError(t, r.client.ChangeSettings(t.Context(), fleetapi.Setting{Name: "screen", Value: size}))
	}
	copiesByRung := func() (copies [3]int) {
		_, err := r.client.Replan(t.Context(), fleetapi.Replan{})
		require.NoError(t, err)
		status := r.settle()
		require.Zero(t, status.Unplaced)
		for _, share := range r.requireServed(status).Shares {
			for id := range share.Chunks() {
				if at := slices.IndexFunc(p.Manifest.Tracks, func(track title.Track) bool { return track.ID == id.Track }); at >= 0 {
					copies[at]++
				}
			}
		}
		return copies
	}
	before := copiesByRung()
	require.Greater(t, before[0], before[1])
	setScreen("1280x720")
	capped := copiesByRung()
	require.Zero(t, capped[0])
	require.Greater(t, capped[1], before[0]*9/10, "the next rung takes its place")

	// A player that asks for that rung by name still gets it, with no cellular.
	parked, _ := r.park(tablet.Config{Bundle: r.enrolTablet("bus").AsBundle()})
	view, err := parked.Open(t.Context(), tablet.Start{Title: "ladder"})
	require.NoError(t, err)
	b, err := view.Chunk(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, p.Manifest.Tracks[0].Chunks[0].Verify(b))
	view.Close()

	setScreen("")
	require.Positive(t, copiesByRung()[0])
}
