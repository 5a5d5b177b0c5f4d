package dash

import (
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/media/hls"
)

// addPlaylist makes a stream's media playlist.
func (c *converter) addPlaylist(s *stream, name string) error {
	var longest float64
	for _, segment := range s.segments {
		longest = max(longest, segment.seconds)
	}
	lines := []string{"#EXTM3U", "#EXT-X-VERSION:7", fmt.Sprintf("#EXT-X-TARGETDURATION:%.0f", math.Ceil(longest)), "#EXT-X-PLAYLIST-TYPE:VOD"}
	if s.MediaType != webVTT {
		keyTags, err := c.protect(s, name+"-init.mp4")
		if err != nil {
			return err
		}
		initTag := fmt.Sprintf(`#EXT-X-MAP:URI="%s"`, hls.Escape(s.init.Path))
		if s.init.Size != hls.WholeFile {
			initTag += fmt.Sprintf(`,BYTERANGE="%d@%d"`, s.init.Size, s.init.Offset)
		}
		lines = append(append(lines, keyTags...), initTag)
	}
	for _, segment := range s.segments {
		lines = append(lines, fmt.Sprintf("#EXTINF:%f,", segment.seconds))
		if segment.Size != hls.WholeFile {
			lines = append(lines, fmt.Sprintf("#EXT-X-BYTERANGE:%d@%d", segment.Size, segment.Offset))
		}
		lines = append(lines, hls.Escape(segment.Path))
	}
	c.write(name+".m3u8", append(lines, "#EXT-X-ENDLIST"))
	return nil
}
