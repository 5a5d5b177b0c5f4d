package publish

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// cutArguments make H.264 and AAC, which every HLS player has, at no more than about 6 Mbps and
// with a key frame at each 4-second cut. -xerror makes damage an error, where ffmpeg would skip it.
func cutArguments(video string) []string {
	return []string{
		"-nostdin", "-v", "error", "-xerror", "-progress", "pipe:1",
		"-protocol_whitelist", "file", "-i", "file:" + video,
		"-map", "0:V:0", "-map", "0:a:0?",
		"-vf", "scale=trunc(iw/2)*2:trunc(ih/2)*2", "-pix_fmt", "yuv420p",
		"-c:v", "libx264", "-preset", "veryfast", "-crf", "21", "-maxrate", "5500k", "-bufsize", "5500k",
		"-force_key_frames", "expr:gte(t,n_forced*4)", "-sc_threshold", "0",
		"-c:a", "aac", "-b:a", "160k", "-ac", "2",
		"-f", "hls", "-hls_time", "4", "-hls_playlist_type", "vod", "-hls_segment_filename", "%05d.ts", "index.m3u8",
	}
}

// cut has ffmpeg turn a video file into an HLS package in the folder out, which appears only when
// it is complete.
func cut(ctx context.Context, video, out string, advance func(int64)) error {
	video, err := filepath.Abs(video)
	if err != nil {
		return err
	}
	partial := out + ".partial"
	if err := errors.Join(os.RemoveAll(partial), os.MkdirAll(partial, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(partial)

	var complaints bytes.Buffer
	ffmpeg := exec.CommandContext(ctx, "ffmpeg", cutArguments(video)...)
	ffmpeg.Dir, ffmpeg.Stderr = partial, &complaints
	reports, err := ffmpeg.StdoutPipe()
	if err != nil {
		return err
	}
	if err := ffmpeg.Start(); err != nil {
		return fmt.Errorf("cutting a video file needs ffmpeg: %w", err)
	}
	var done int64
	for lines := bufio.NewScanner(reports); lines.Scan(); {
		if text, ok := strings.CutPrefix(lines.Text(), "out_time_us="); ok {
			if micros, err := strconv.ParseInt(text, 10, 64); err == nil && micros/1e6 > done {
				advance(micros/1e6 - done)
				done = micros / 1e6
			}
		}
	}
	err = ffmpeg.Wait()
	switch first, _, _ := strings.Cut(complaints.String(), "\n"); {
	case ctx.Err() != nil:
		return ctx.Err()
	case strings.Contains(complaints.String(), "No space left on device"):
		return fmt.Errorf("the disk under %s is full", partial)
	case first != "": // it exits with 0 after some complaints, such as a file that ends early
		return fmt.Errorf("%s is damaged, or not a video; ffmpeg says: %s", video, first)
	case err != nil:
		return fmt.Errorf("ffmpeg failed on %s: %w", video, err)
	}
	return os.Rename(partial, out)
}
