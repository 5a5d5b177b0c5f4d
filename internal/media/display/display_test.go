package display_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/display"
)

func TestAScreenGetsTheSmallestPictureThatFillsIt(t *testing.T) {
	usual := []string{"1920x1080", "1280x720", "960x540", "640x360"}
	wide := []string{"1920x800", "1280x534", "960x400"}
	upright := []string{"1080x1920", "720x1280", "540x960"}
	for _, c := range []struct {
		screen string
		ladder []string
		want   string
	}{
		{"", usual, "1920x1080"},
		{"3840x2160", usual, "1920x1080"},
		{"1080x2400", usual, "1920x1080"},
		{"1600x900", usual, "1920x1080"},
		{"1366x768", usual, "1280x720"},
		{"800x1280", usual, "1280x720"},
		{"720x1600", usual, "1280x720"},
		{"720x1600", wide, "1920x800"},
		{"1280x800", wide, "1280x534"},
		{"1280x800", upright, "720x1280"},
		{"1024x600", usual, "960x540"},
		{"320x240", usual, "640x360"},
	} {
		var sizes []display.Size
		for _, text := range c.ladder {
			sizes = append(sizes, display.SizeOf(text))
		}
		first := slices.IndexFunc(sizes, func(s display.Size) bool { return !s.Exceeds(display.SizeOf(c.screen), sizes) })
		require.Equal(t, c.want, c.ladder[first], c.screen)
	}
}

func TestCodecsAreToldApartByWhatADecoderNeeds(t *testing.T) {
	for declared, want := range map[string]display.Codec{
		"mp4a.40.2, avc1.4D401F": "h264", "avc1.66.30": "h264", "avc1.6e0028": "", "avc1": "", "": "", "dvh1.05.06": "",
		"hvc1.1.6.L93.B0": "hevc", "hev1.2.4.L120.90,ec-3": "hevc-10", "hvc1.4.10.L120": "",
		"av01.0.04M.08": "av1", "av01.0.08M.10.0.110.09.16.09.0": "av1-10", "av01.1.04M.08": "", "vp09.02.10.10": "vp9-10",
	} {
		require.Equal(t, want, display.CodecOf(declared), declared)
		require.False(t, display.IsMisspelt(declared), declared)
	}
	for _, declared := range []string{
		"av01.0.1M.08", "av01.0.01.08", "av01.0.01M.08.0.112", "av01.0.01m.08", "AV01.0.01M.08", "av01.0.31M.08",
		"vp09.00.1.08", "hvc1.1", "hvc1.1.6.93.B0", "hvc1.1.4.L63.B01", "avc1.64", "mp4a.40.2,avc1.64001",
	} {
		require.True(t, display.IsMisspelt(declared), declared)
	}
}

func TestWhatAPlayerSaysIsChecked(t *testing.T) {
	p, err := display.ParsePlayer("800x1280", "vvc,av1,h264,av1")
	require.NoError(t, err)
	require.Equal(t, display.Player{Screen: display.Size{Width: 800, Height: 1280}, Codecs: []display.Codec{"h264", "av1"}}, p)
	require.Equal(t, display.Size{Width: 1280, Height: 720}, p.Screen.Within(display.SizeOf("1600x720")))
	for _, screen := range []string{"720", "720p", "0x720", "-1x-1", "1280x720x2", "99999x1", "1280.5x720"} {
		_, err = display.ParsePlayer(screen, "")
		require.ErrorContains(t, err, "such as 1280x720", screen)
	}
}
