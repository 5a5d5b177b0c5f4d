package cut

import (
	"context"
	"slices"
)

const packageFolder = "package"

// pack cuts the converted picture and the first sound into chunks.
func pack(ctx context.Context, dir string, r recording, t timeline, advance func(int64)) error {
	inputs := words("-copyts -i %s", pictureFile)
	streams := words("-map 0:v -c:v copy")
	if len(r.sounds) > 0 {
		inputs = append(inputs, "-i", soundFile(r.sounds[0]))
		streams = slices.Concat(streams, aac(1, 160e3, t))
	}
	return ffmpeg(advance, inputs, streams, chunks("index")).run(ctx, dir)
}

// aac encodes an input's sound, with silence wherever the timeline has none.
func aac(input int, bitsPerSecond float64, t timeline) []string {
	return words("-map %d:a -af aresample=async=1:first_pts=0,apad,atrim=end=%f -c:a aac -b:a %.0f", input, t.seconds(), bitsPerSecond)
}

// chunks writes a media playlist. With the offset no timestamp is negative, so ffmpeg shifts
// none, and all playlists share one clock.
func chunks(name string) []string {
	return words("-output_ts_offset 1 -f hls -hls_time %d -hls_playlist_type vod -hls_segment_filename %s/%s-%%05d.ts %[2]s/%[3]s.m3u8",
		chunkSeconds, packageFolder, name)
}
