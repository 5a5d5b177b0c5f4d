package dash

import (
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// methods has the METHOD for each scheme of common encryption that players know.
var methods = map[string]string{"cenc": "SAMPLE-AES-CTR", "cbcs": "SAMPLE-AES"}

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

// protect gives a stream's key tags. HLS has no tag for ClearKey that all players read, so where only the manifest
// has a key system's header, the stream gets an init section that has it too, under the given name.
func (c *converter) protect(s *stream, name string) (tags []string, err error) {
	section, err := c.files.Read(s.init)
	if err != nil {
		return nil, err
	}
	init, err := container.ReadInit(section)
	if err != nil || len(init.Keys()) == 0 {
		return nil, err
	}
	method, key := methods[init.Scheme()], init.Keys()[0]
	if method == "" {
		return nil, fmt.Errorf("it is encrypted by the scheme %q, and players know only cenc and cbcs", init.Scheme())
	}
	headers := s.keyHeaders(section, init.Keys())
	if len(headers) > len(container.KeyHeaders(section)) {
		for exists(c.files, name) {
			name = "x" + name
		}
		c.made[name] = container.WithKeyHeaders(section, headers)
		s.init = hls.Range{Ref: hls.Ref{Path: name}, Size: hls.WholeFile}
	}
	for _, b := range headers {
		header, _ := container.ReadKeyHeader(b) // keyHeaders has read it.
		var format, uri string
		switch header.System {
		case container.WidevineSystem:
			format, uri = hls.Widevine, hls.DataURI(b)
		case container.PlayReadySystem:
			format, uri = hls.PlayReady, "data:text/plain;charset=UTF-16;base64,"+base64.StdEncoding.EncodeToString([]byte(header.Terms))
		case container.CommonSystem:
			format, uri = hls.ClearKey, hls.DataURI(key[:])
		default:
			continue
		}
		tags = append(tags, fmt.Sprintf(`#EXT-X-KEY:METHOD=%s,URI="%s",KEYID=0x%x,KEYFORMAT="%s",KEYFORMATVERSIONS="1"`, method, uri, key, format))
	}
	return tags, nil
}

// keyHeaders gives one for each key system that the init section or the manifest names, or else ClearKey's.
func (s *stream) keyHeaders(section []byte, keys []container.KeyID) (headers [][]byte) {
	var systems []string
	add := func(b []byte) {
		header, isWhole := container.ReadKeyHeader(b)
		if isWhole && !slices.Contains(systems, header.System) {
			headers, systems = append(headers, b), append(systems, header.System)
		}
	}
	for _, b := range container.KeyHeaders(section) {
		add(b)
	}
	for _, d := range s.Protection {
		b, _ := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(d.Header), "")) // A part of one is no header.
		add(b)
	}
	namesClearKey := hasScheme(s.Protection, "e2719d58-a985-b3c9-781a-b030af78d30e") || hasScheme(s.Protection, "1077efec-c0b2-4d02-ace3-3c1e52e2fb4b")
	if namesClearKey || len(headers) == 0 {
		add(container.CommonHeader.Naming(keys))
	}
	return headers
}
