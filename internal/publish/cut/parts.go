package cut

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// opened matches what ffmpeg logs of each file that it opens. Its reader of DASH has words of its own.
var opened = regexp.MustCompile(`^(?:Opening|DASH request for url) '(?:file:)?(.*)'(?: for reading|, offset \d+)$`)

// Parts names the other files that ffmpeg reads for a video, in the order of their names. Only a video that is text
// has any: a DASH manifest, say, or a list of reels. Some may not exist.
func Parts(ctx context.Context, video string) ([]string, error) {
	video, err := filepath.Abs(video)
	if err != nil {
		return nil, err
	}
	text, err := isText(video)
	if err != nil || !text {
		return nil, err
	}
	var parts []string
	err = job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-loglevel repeat+level+debug -count_packets"), input(video)),
		log: func(_, message string) {
			if found := opened.FindStringSubmatch(message); found != nil && found[1] != video {
				parts = append(parts, found[1])
			}
		},
	}.run(ctx, filepath.Dir(video))
	if err == nil && len(parts) == 0 {
		err = damage{errors.New("it is text that names no file of picture")}
	}
	slices.Sort(parts)
	return slices.Compact(parts), blame(video, err)
}

func isText(path string) (bool, error) {
	f, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	const sniffed = 512
	head, err := io.ReadAll(io.LimitReader(f, sniffed))
	// A grey picture of raw video, after its line of words, is printable too.
	return strings.HasPrefix(http.DetectContentType(head), "text/") && !strings.HasPrefix(string(head), "YUV4MPEG2"), err
}
