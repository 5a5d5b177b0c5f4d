package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
// has any: a DASH manifest, say, or a list of reels. It fails if one is missing.
func Parts(ctx context.Context, video string) ([]string, error) {
	video, err := filepath.Abs(video)
	if err != nil {
		return nil, err
	}
	text, err := isText(video)
	if err != nil || !text {
		return nil, err
	}
	names, err := checkDASH(video)
	if err != nil {
		return nil, err
	}
	parts, err := twice(func() ([]string, error) { return readParts(ctx, video, names.beyond) })
	if err != nil {
		return parts, blame(video, err)
	}
	return parts, names.checkAllRead(video, parts)
}

func readParts(ctx context.Context, video string, beyond []string) ([]string, error) {
	var parts []string
	var isDASH bool
	var unsafe string
	err := job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-loglevel repeat+level+debug -of csv -show_entries packet=size"), input(video)),
		log: func(_, message string) {
			if found := opened.FindStringSubmatch(message); found != nil && found[1] != video {
				parts, isDASH = append(parts, found[1]), strings.HasPrefix(message, "DASH")
			}
			if name, found := strings.CutPrefix(message, "Unsafe file name "); found {
				unsafe = name
			}
		},
	}.run(ctx, filepath.Dir(video))
	if unsafe != "" {
		return nil, fmt.Errorf("%s names %s, and ffmpeg takes only names of the letters A to Z, digits and ._- in or below the list's folder: "+
			"rename the file, or link to it", video, unsafe)
	}
	if err == nil && len(parts) == 0 {
		err = damage{errors.New("it is text that names no file of picture")}
	}
	if err == nil {
		parts, err = present(parts, isDASH, beyond)
	}
	slices.Sort(parts)
	return slices.Compact(parts), err
}

var lastNumber = regexp.MustCompile(`\d+(\.\w+)?$`)

// present gives the parts, which are in the order of reading, without those that ffmpeg only tried. For DASH it
// may try one segment beyond the end of each stream. Where those are named, no other may be missing.
func present(parts []string, isDASH bool, beyond []string) (found []string, err error) {
	readLater := map[string]string{}
	for _, part := range slices.Backward(parts) {
		stream := lastNumber.ReplaceAllString(part, "")
		info, err := os.Stat(part)
		if err == nil && len(beyond) > 0 && info.Size() == 0 { // It would pass for the end.
			return nil, damage{fmt.Errorf("its part %s is empty", part)}
		}
		isLast := cmp.Or(readLater[stream], part) == part
		if len(beyond) > 0 {
			isLast = slices.ContainsFunc(beyond, func(name string) bool { return strings.HasSuffix(part, name) })
		}
		if err == nil {
			found = append(found, part)
		} else if !isDASH || !isLast {
			return nil, damage{fmt.Errorf("a part of it can't be read: %w", err)}
		}
		readLater[stream] = cmp.Or(readLater[stream], part)
	}
	return found, nil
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
