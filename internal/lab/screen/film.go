package screen

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// NewLadder gives each of a scenario's renditions a picture size of its own. They are tiny, so that
// dozens can be decoded at once.
func NewLadder(p *scenario.Physics) Ladder {
	const heightStep = 18 // 16:9, with an even width
	l := Ladder{ChunkS: p.ChunkS}
	for rung := range p.Rungs() {
		l.Heights = append(l.Heights, heightStep*(p.Rungs()-rung+1))
		l.Pictures = append(l.Pictures, score.Picture(p, rung))
	}
	return l
}

// Film has ffmpeg make a blank film with so many chunks in each rung. A chunk of 4 s has under 1 kB.
func (l Ladder) Film(ctx context.Context, chunks int) ([]publish.Reel, error) {
	dir, err := os.MkdirTemp("", "roadside-film-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	film := make([]publish.Reel, len(l.Heights))
	for rung, height := range l.Heights {
		film[rung], err = l.reel(ctx, dir, height, chunks)
		if err != nil {
			return nil, err
		}
	}
	return film, nil
}

func (l Ladder) reel(ctx context.Context, dir string, height, chunks int) (reel publish.Reel, err error) {
	const framesInChunk = 40
	// The filter drops the encoder's signature, which would double the first chunk.
	arguments := fmt.Sprintf("-v error -y -f lavfi -i color=gray:size=%dx%d:rate=%g -frames:v %d "+
		"-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g %d -bsf:v filter_units=remove_types=6 "+
		"-hls_time %g -hls_playlist_type vod -hls_segment_type fmp4 -hls_segment_filename %%d.m4s index.m3u8",
		height*16/9, height, framesInChunk/l.ChunkS, framesInChunk*chunks, framesInChunk, l.ChunkS)
	command := exec.CommandContext(ctx, "ffmpeg", strings.Fields(arguments)...)
	command.Dir = dir
	out, err := command.CombinedOutput()
	if err != nil {
		return reel, fmt.Errorf("make a film with ffmpeg: %w %s", err, out)
	}
	for i := range chunks {
		b, err := os.ReadFile(filepath.Join(dir, fmt.Sprintf("%d.m4s", i)))
		if err != nil {
			return reel, err
		}
		reel.Chunks = append(reel.Chunks, b)
	}
	reel.Init, err = os.ReadFile(filepath.Join(dir, "init.mp4"))
	return reel, err
}
