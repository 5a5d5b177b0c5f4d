package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/display"
)

// inTwoCodecs has H.264 in three sizes and a last resort as the tracks 1 to 4, AV1 as 5 to 7, and a sound as 8.
func inTwoCodecs(name string) origin.Listing {
	title := origin.Listing{Title: originapi.Title{Name: name}}
	for i, height := range []int{1080, 720, 360, 0, 1080, 720, 360, 0} {
		track := origin.Track{Track: &chunk.Track{ID: chunk.TrackID(i + 1), Bytes: int64(height + 1), LastResort: i == 3}, Largest: i / 4 * 4}
		if height > 0 {
			track.Share, track.Picture, track.Codec = 1.0/6, display.Size{Width: height * 16 / 9, Height: height}, []display.Codec{"h264", "av1"}[i/4]
		}
		title.Tracks = append(title.Tracks, track)
	}
	title.Tracks[7].Share, title.Tracks[7].Largest = 1, 7
	return title
}

func TestANewTitleIsPlacedInThePicturesThatOthersAreGivenIn(t *testing.T) {
	for _, c := range []struct {
		screen   string
		reported []float64
		// want has each track that is placed, with its forecast or the largest of its ladder.
		want string
	}{
		{"", nil, "1=50 2<1 3<1 4<1 5=50 6<5 7<5 8=100 "},
		{"", []float64{4: 0, 5: 99}, "1=50 2<1 3<1 4<1 5=50 6<5 7<5 8=100 "},
		{"1280x800", nil, "2=50 3<2 4<2 6=50 7<6 8=100 "},
		{"1280x800", []float64{500}, "2=100 3<2 4<2 8=100 "},
		{"", []float64{0: 1, 5: 499}, "6=100 7<6 8=100 "},
		{"", []float64{0: 50, 1: 400, 2: 50}, "1=10 2=90 3<2 4<2 8=100 "},
		{"", []float64{4: 250, 5: 250}, "5=50 6=50 7<6 8=100 "},
	} {
		titles := []origin.Listing{inTwoCodecs("old"), inTwoCodecs("new")}
		a := audienceOf(titles, map[string]popularity{"old": {Tracks: c.reported, Exposure: 500}}, display.SizeOf(c.screen))
		var got string
		for _, track := range a.tracksToPlace(&titles[1], 100, popularity{}, 500) {
			if track.Full == 0 {
				got += fmt.Sprintf("%d=%.0f ", track.ID, track.Forecast)
			} else {
				got += fmt.Sprintf("%d<%d ", track.ID, track.Full)
			}
		}
		require.Equal(t, c.want, got, c)
	}
}

func TestATitlesOwnViewsKeepAPictureThatOthersLack(t *testing.T) {
	titles := []origin.Listing{inTwoCodecs("many"), inTwoCodecs("few")}
	viewed := map[string]popularity{"many": {Tracks: []float64{5: 5000}, Exposure: 1}, "few": {Tracks: []float64{20}, Exposure: 1}}
	placed := audienceOf(titles, viewed, display.Size{}).tracksToPlace(&titles[1], 100, viewed["few"], 1)
	require.EqualValues(t, 1, placed[0].ID)
	require.InDelta(t, 10, placed[0].Views, 0.1)
}

func TestPlansGoByTheWidestCentralScreen(t *testing.T) {
	s := deviceSettings{List: []fleetapi.Setting{{Name: "screen", Value: "720x1600", District: "coaches"}}}
	require.Zero(t, s.widestScreen(), "the other tablets have none")
	s.List = append(s.List, fleetapi.Setting{Name: "screen", Value: "1280x800"})
	require.Equal(t, display.Size{Width: 1600, Height: 800}, s.widestScreen())
}
