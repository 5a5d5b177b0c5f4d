package cut

import (
	"io"
	"slices"
	"strings"
)

// mp4Tracks gives the streams of an MP4's tracks, in the order of their boxes. Cover art is no track.
func (d description) mp4Tracks() []stream {
	return slices.DeleteFunc(slices.Clone(d.Streams), func(s stream) bool { return s.Disposition.Cover > s.Disposition.Thumbnails })
}

// nameTracks gives an MP4's streams the names that its tracks have, which only the latest ffprobe gives, as a tag.
func (d description) nameTracks(path string) error {
	names, err := twice(func() ([]string, error) { return readTrackNames(path) })
	tracks := d.mp4Tracks()
	for i := range min(len(tracks), len(names)) {
		s := &d.Streams[tracks[i].Index]
		if s.trackName = names[i]; s.Tags.Name == s.trackName {
			s.Tags.Name = ""
		}
	}
	return err
}

func readTrackNames(path string) (names []string, err error) {
	const longestName = 256
	file, closeFile, err := openWhole(path)
	if err != nil {
		return nil, err
	}
	defer closeFile()
	for _, track := range boxes.find(file, "moov", "trak") {
		var name []byte
		for _, box := range boxes.find(track, "udta", "name") {
			name, err = io.ReadAll(io.LimitReader(box, longestName))
			if err != nil {
				return nil, unread{err}
			}
		}
		names = append(names, strings.ToValidUTF8(string(name), ""))
	}
	return names, nil
}

// dropChannelNames leaves a sound in several tracks a name only if they all have it. Any other is a channel's.
func (r *recording) dropChannelNames() {
	for _, sound := range r.splitSounds {
		first := sound.tracks[0]
		differ := slices.ContainsFunc(sound.tracks, func(s stream) bool { return s.trackName != first.trackName })
		at := slices.IndexFunc(r.sounds, func(s stream) bool { return s.Index == first.Index })
		if differ && at >= 0 {
			r.sounds[at].trackName = ""
		}
	}
}
