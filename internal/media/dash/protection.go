package dash

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// clearKeySystem is how a manifest may name ClearKey, whose header is that of the common system.
const clearKeySystem = "e2719d58a985b3c9781ab030af78d30e"

// taggedSystems has the names of the key systems that get a key tag.
var taggedSystems = map[string]string{container.WidevineSystem: "Widevine", container.PlayReadySystem: "PlayReady", container.CommonSystem: "ClearKey"}

// methods has the METHOD for each scheme of common encryption that players know.
var methods = map[string]string{"cenc": "SAMPLE-AES-CTR", "cbcs": "SAMPLE-AES"}

// protect gives a stream's key tags. HLS has no tag for ClearKey that all players read, so where only the manifest
// has a key system's header, the stream gets an init section that has it too, under the given name.
func (c *converter) protect(s *stream, name string) (tags []string, err error) {
	if len(s.setup.Keys()) == 0 {
		return nil, nil
	}
	method, key := methods[s.setup.Scheme()], s.setup.Keys()[0]
	if method == "" {
		return nil, fmt.Errorf("it is encrypted by the scheme %q, and players know only cenc and cbcs", s.setup.Scheme())
	}
	headers, err := s.keyHeaders()
	if err != nil {
		return nil, err
	}
	if len(headers) > len(container.KeyHeaders(s.section)) {
		for exists(c.files, name) {
			name = "x" + name
		}
		c.made[name] = container.WithKeyHeaders(s.section, headers)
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

// keyHeaders gives one for each key system that has one in the init section or the manifest. ClearKey's holds only
// key IDs, so it is made here if the stream names that system, or none at all.
func (s *stream) keyHeaders() (headers [][]byte, err error) {
	var found []string
	add := func(b []byte) {
		header, isWhole := container.ReadKeyHeader(b)
		if isWhole && !slices.Contains(found, header.System) {
			headers, found = append(headers, b), append(found, header.System)
		}
	}
	for _, b := range container.KeyHeaders(s.section) {
		add(b)
	}
	for _, d := range s.Protection {
		add(fromBase64(d.Header))
		if terms := fromBase64(d.PlayReady); len(terms) > 0 {
			add(container.KeyHeader{System: container.PlayReadySystem, Terms: string(terms)}.Naming(nil))
		}
	}
	named := s.namedSystems()
	if slices.Contains(named, container.CommonSystem) || len(named)+len(found) == 0 {
		add(container.CommonHeader.Naming(s.setup.Keys()))
	}
	return headers, checkSystems(named, found)
}

// fromBase64 gives nothing for other text.
func fromBase64(text string) []byte {
	b, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		return nil
	}
	return b
}

// namedSystems gives the IDs of the key systems that the manifest names.
func (s *stream) namedSystems() (systems []string) {
	for _, d := range s.Protection {
		uuid, isSystem := strings.CutPrefix(strings.ToLower(d.Scheme), "urn:uuid:")
		if isSystem {
			id := strings.ReplaceAll(uuid, "-", "")
			systems = append(systems, strings.Replace(id, clearKeySystem, container.CommonSystem, 1))
		}
	}
	return systems
}

// checkSystems refuses a stream whose key tags would not be those of its key systems.
func checkSystems(named, withHeaders []string) error {
	isTagged := func(system string) bool { return taggedSystems[system] != "" }
	for _, system := range named {
		if isTagged(system) && !slices.Contains(withHeaders, system) {
			return fmt.Errorf("it names %s, whose header (pssh) is in neither the manifest nor the init section: package it with one", taggedSystems[system])
		}
	}
	if !slices.ContainsFunc(withHeaders, isTagged) {
		return fmt.Errorf("its key system is %.32s, and only Widevine, PlayReady and ClearKey get key tags", slices.Concat(named, withHeaders)[0])
	}
	return nil
}
