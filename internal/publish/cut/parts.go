package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// opened matches what ffmpeg logs of each file that it opens. Its reader of DASH has words of its own.
var opened = regexp.MustCompile(`^(?:Opening|DASH request for url) '(?:file:)?(.*)'(?: for reading|, offset \d+)$`)

// Parts names the other files that ffmpeg reads for a video, in the order of their names. Only a video that is text
// has any: a DASH manifest, say, or a list of reels. It fails if one is missing.
func Parts(ctx context.Context, video string, options Options) ([]string, error) {
	video, err := filepath.Abs(video)
	if err != nil {
		return nil, err
	}
	r, isText, err := sniff(video, options)
	if err != nil || !isText {
		return nil, err
	}
	var parts []string
	for _, input := range r.readings() {
		read, err := twice(func() ([]string, error) { return readParts(ctx, r, input) })
		if err != nil {
			return nil, blame(video, err)
		}
		parts = append(parts, read...)
	}
	parts = slices.Compact(slices.Sorted(slices.Values(parts)))
	return parts, r.dash.checkAllRead(video, parts)
}

func readParts(ctx context.Context, r recording, input []string) ([]string, error) {
	video := r.path
	var parts []string
	var unsafe string
	err := job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-loglevel repeat+level+debug -of csv -show_entries packet=size"), input),
		log: func(_, message string) {
			if found := opened.FindStringSubmatch(message); found != nil && found[1] != video {
				parts = append(parts, found[1])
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
	if Refused(err) && len(parts) > 0 && r.format == "dash" {
		last := parts[len(parts)-1]
		if strings.Contains(last, "://") {
			return nil, fmt.Errorf("%s has its segments on a server, as %s: fetch them, and take the BaseURL out of the manifest", video, last)
		}
		if !slices.Contains(strings.Split(dashExtensions, ","), strings.TrimPrefix(filepath.Ext(last), ".")) {
			return nil, fmt.Errorf("%s names %s, which ffmpeg doesn't read in DASH: take it out of the manifest, or convert subtitles to WebVTT", video, last)
		}
	}
	if err == nil && len(parts) == 0 {
		err = damage{errors.New("it is text that names no file of picture")}
	}
	if err != nil {
		return nil, err
	}
	return r.present(parts)
}

var lastNumber = regexp.MustCompile(`\d+(\.\w+)?$`)

// present gives the parts, which are in the order of reading, without those that ffmpeg only tried. For DASH it
// may try one segment beyond the end of each stream. Where those are named, no other may be missing, but from a capture.
func (r recording) present(parts []string) (found []string, err error) {
	beyond, readLater := r.dash.Beyond(), map[string]string{}
	for _, part := range slices.Backward(parts) {
		stream := lastNumber.ReplaceAllString(part, "")
		filled, err := filledBytes(part)
		if err == nil && filled == 0 { // It would pass for the end.
			return nil, damage{fmt.Errorf("its part %s is empty, or nothing but zeros", part)}
		}
		if err == nil && r.format == "dash" {
			if err := checkNotPlaceholder(part); err != nil {
				return nil, err
			}
		}
		isLast := r.format == "dash" && cmp.Or(readLater[stream], part) == part
		isBeyond := slices.ContainsFunc(beyond, func(name string) bool { return strings.HasSuffix(part, name) })
		switch {
		case err == nil:
			found = append(found, part)
		case isBeyond || isLast && (len(beyond) == 0 || r.Capture):
		case isLast:
			return nil, fmt.Errorf("%s lacks %s, the last segment of a stream: is it only half copied? If that stream does end early, give --capture", r.path, part)
		default:
			return nil, damage{fmt.Errorf("a part of it can't be read: %w", err)}
		}
		readLater[stream] = cmp.Or(readLater[stream], part)
	}
	slices.Reverse(found)
	return found, nil
}
