package cut

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/dash"
)

// dashExtensions are those of the files that ffmpeg may open for a manifest. Its own list lacks CMAF's and WebVTT's.
const dashExtensions = "aac,m4a,m4s,m4v,m4f,mov,mp4,webm,ts,cmfv,cmfa,cmft,vtt,webvtt"

// dashManifest is what ffprobe doesn't tell of an MPD (ISO 23009-1).
type dashManifest struct{ dash.Manifest }

// checkAllRead refuses a stream of whose list ffmpeg has opened only a part. It skips as many segments as the list's
// startNumber, and may stop early. The manifest's or the period's BaseURL may put any folder before a segment's name.
func (m dashManifest) checkAllRead(path string, opened []string) error {
	isRead := map[string]bool{}
	for _, part := range opened {
		for tail, more := filepath.Clean(part), true; more; _, tail, more = strings.Cut(tail, string(filepath.Separator)) {
			isRead[tail] = true
		}
	}
	for _, name := range m.Uncounted() {
		if isRead[filepath.Clean(name)] {
			return fmt.Errorf("%s: %w", path, dash.Unlisted(name))
		}
	}
	for _, r := range m.Streams() {
		list, base := r.List.URLs, r.Set.Base.First()+r.Base.First()
		skipped := slices.DeleteFunc(slices.Clone(list), func(s dash.SegmentURL) bool {
			return isRead[filepath.Join(filepath.Dir(path), base+s.Media)] || isRead[filepath.Clean(base+s.Media)]
		})
		if len(skipped) > 0 && len(skipped) < len(list) {
			return fmt.Errorf("ffmpeg would skip the segment %s of %s: join each stream's files with cat, "+
				"then the streams with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", base+skipped[0].Media, path)
		}
	}
	return nil
}

// readDASH refuses the packages that ffmpeg can't read whole. It passes any other text, since ffmpeg judges that.
func readDASH(path string) (m dashManifest, err error) {
	f, err := os.Open(path)
	if err != nil {
		return m, err
	}
	defer f.Close()
	m.Manifest, err = dash.Read(f)
	_, failed := errors.AsType[*fs.PathError](err)
	switch {
	case failed:
		return m, err
	case len(m.Periods) == 0:
		return m, nil
	case strings.ContainsAny(path, "#?"):
		return m, fmt.Errorf("ffmpeg takes the # or ? in %s for the end of an address: rename it, or link to its folder", path)
	case m.IsProtected():
		return m, encryptedError(path)
	}
	err = m.CheckWholeFiles()
	if err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	for _, r := range m.Streams() {
		if slices.ContainsFunc(r.List.URLs, func(s dash.SegmentURL) bool { return s.Range != "" }) {
			return m, fmt.Errorf("%s has its segments as ranges of one file, which ffmpeg can't read from a disk: "+
				"join its files with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", path)
		}
	}
	return m, nil
}

// markRoles gives the streams the manifest's roles, which ffmpeg doesn't read.
func (m dashManifest) markRoles(streams []stream) {
	for _, r := range m.Streams() {
		at := slices.IndexFunc(streams, func(s stream) bool { return s.Tags.ID == r.ID })
		switch {
		case at < 0:
		case r.Set == m.DefaultSound():
			streams[at].Disposition.Default = 1
		case r.IsForced():
			streams[at].Disposition.Forced = 1
		}
	}
}

// checkNotPlaceholder refuses what a failed download has left for a part. ffmpeg takes it for the end, or passes over it.
func checkNotPlaceholder(part string) error {
	f, err := os.Open(part)
	if err != nil {
		return err
	}
	defer f.Close()
	head, err := io.ReadAll(io.LimitReader(f, container.HeadBytes))
	if err != nil {
		return err
	}
	err = container.CheckNotPlaceholder(head)
	if err != nil {
		return damage{fmt.Errorf("its part %s is no media: %w", part, err)}
	}
	whole := io.NewSectionReader(f, 0, math.MaxInt64)
	if container.Sniff(head) == container.MP4 && boxes.find(whole, "mdat") == nil && boxes.find(whole, "moov") == nil {
		return damage{fmt.Errorf("its part %s has no frames", part)}
	}
	return nil
}

// inOneSet reports whether the manifest says that two representations are one picture.
func (m dashManifest) inOneSet(a, b string) bool {
	sets := map[string]*dash.Set{}
	for _, r := range m.Streams() {
		sets[r.ID] = r.Set
	}
	return a != b && sets[a] != nil && sets[a] == sets[b]
}

// unreadText names the subtitles that ffmpeg has passed over without a word.
func (m dashManifest) unreadText(streams []stream) (names []string) {
	for _, r := range m.Streams() {
		isRead := slices.ContainsFunc(streams, func(s stream) bool { return s.Tags.ID == r.ID })
		if !isRead && r.IsText() {
			names = append(names, fmt.Sprintf("representation %s (%s)", r.ID, r.MediaType))
		}
	}
	return names
}
