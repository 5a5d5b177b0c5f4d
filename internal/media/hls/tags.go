package hls

import (
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"
)

// strictTags are those whose attribute list a player can't do without. Other tags may hold any text.
var strictTags = []string{
	"#EXT-X-STREAM-INF", "#EXT-X-MEDIA", "#EXT-X-I-FRAME-STREAM-INF", "#EXT-X-IMAGE-STREAM-INF",
	"#EXT-X-MAP", "#EXT-X-KEY", "#EXT-X-SESSION-KEY", "#EXT-X-SESSION-DATA",
}

func (p *parser) tagWithAttributes(tag, list string) error {
	values, whole := attributes(list)
	if !whole && slices.Contains(strictTags, tag) || strings.Contains(list, "URI=") && strings.Count(list, `"`)%2 != 0 {
		p.flaw(`the attributes of %s are not NAME=VALUE pairs, with straight quotes that are closed`, tag)
	}
	switch tag {
	case "#EXT-X-STREAM-INF":
		p.beginVariant(values)
		return nil
	case "#EXT-X-MEDIA":
		return p.alternative(values)
	case "#EXT-X-I-FRAME-STREAM-INF", "#EXT-X-IMAGE-STREAM-INF":
		return p.rendition(Rendition{Role: Preview}, values["URI"])
	case "#EXT-X-MAP":
		return p.initSection(values)
	case "#EXT-X-KEY", "#EXT-X-SESSION-KEY":
		return p.key(values)
	case "#EXT-X-DEFINE":
		return p.define(values)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		use, isURI := useOf(tag, name, values)
		if !isURI || values[name] == "" {
			continue
		}
		if _, err := p.resource(values[name], Resource{Use: use}); err != nil {
			return err
		}
	}
	return nil
}

// useOf finds the URIs of any tag, so that none is missed for being new or rare.
func useOf(tag, attribute string, values map[string]string) (use Use, isURI bool) {
	switch {
	case attribute == "X-ASSET-URI":
		return Asset, true
	case attribute == "X-ASSET-LIST":
		return AssetList, true
	case attribute == "SERVER-URI":
		return JSON, true
	case attribute == "URI" && tag == "#EXT-X-SESSION-DATA" && values["FORMAT"] != "RAW":
		return JSON, true
	}
	return Other, attribute == "URI" || attribute == "X-URI"
}

// resource notes a file, and says where it is. What is on another server, such as a key, is the
// player's business, and has no path.
func (p *parser) resource(uri string, r Resource) (Ref, error) {
	ref, err := Resolve(p.Path, uri)
	if errors.Is(err, ErrRemote) {
		return Ref{URI: uri}, nil
	}
	if err != nil {
		return Ref{}, err
	}
	r.Ref = ref
	p.Resources = append(p.Resources, r)
	return ref, nil
}

func (p *parser) beginVariant(values map[string]string) {
	if p.variant != nil {
		p.flaw("the variant before this one has no URI%s", hashHint)
	}
	p.variant = &Rendition{
		Role: Variant, Bandwidth: values["BANDWIDTH"], Codecs: values["CODECS"], Resolution: values["RESOLUTION"], VideoRange: values["VIDEO-RANGE"],
	}
	for _, role := range []Role{Audio, Video, Subtitles} {
		if id := values[string(role)]; id != "" {
			p.variant.Groups = append(p.variant.Groups, Group{role, id})
		}
	}
}

func (p *parser) alternative(values map[string]string) error {
	group := Group{Role(values["TYPE"]), values["GROUP-ID"]}
	p.hasGroups[group] = true
	declared := Alternative{Group: group, Language: values["LANGUAGE"], Name: values["NAME"], Characteristics: values["CHARACTERISTICS"], IsDefault: values["DEFAULT"] == "YES"}
	if values["URI"] != "" {
		ref, _ := Resolve(p.Path, values["URI"]) // The rendition reports any error.
		declared.Path = ref.Path
	}
	p.Alternatives = append(p.Alternatives, declared)
	if values["URI"] == "" && group.Role != Subtitles { // it is inside the variant's own segments
		return nil
	}
	return p.rendition(Rendition{Role: group.Role, Groups: []Group{group}}, values["URI"])
}

func (p *parser) rendition(r Rendition, uri string) (err error) {
	if uri == "" {
		p.flaw("the rendition has no URI")
		return nil
	}
	r.Ref, err = Resolve(p.Path, uri)
	p.Renditions = append(p.Renditions, r)
	return err
}

func (p *parser) initSection(values map[string]string) error {
	if values["URI"] == "" {
		p.flaw("#EXT-X-MAP has no URI")
		return nil
	}
	ref, err := Resolve(p.Path, values["URI"])
	if err != nil {
		return err
	}
	fileStart := Range{Ref: ref}
	p.next.Init.Key = p.next.Key
	p.next.Init.Range, err = parseRange(ref, values["BYTERANGE"], fileStart)
	return err
}

func (p *parser) key(values map[string]string) (err error) {
	key := Key{Method: values["METHOD"], Ref: Ref{URI: values["URI"]}}
	if key.Method == "NONE" {
		p.next.Key = Key{}
		return nil
	}
	if key.Method == "" || key.URI == "" {
		p.flaw("a key needs a METHOD and a URI")
		return nil
	}
	if key.Bytes() == 0 {
		p.flaw("players don't know the METHOD %.40q: they know %q", key.Method, slices.Sorted(maps.Keys(methods)))
	}
	key.IV = p.parseIV(values["IV"])
	if format := values["KEYFORMAT"]; format == "" || format == "identity" {
		key.Ref, err = p.resource(key.URI, Resource{Use: KeyFile, Method: key.Method})
	} else {
		_, err = p.resource(key.URI, Resource{Use: Other})
	}
	// Keys in a row are one key in several formats, and the package's own is the one to check.
	if !p.keyIsNew || p.next.Key.Path == "" || key.Path != "" {
		p.next.Key = key
	}
	p.keyIsNew = true
	return err
}

func (p *parser) parseIV(text string) string {
	const digits = 32
	if text == "" {
		return ""
	}
	number := strings.TrimPrefix(strings.ToLower(text), "0x")
	iv, err := hex.DecodeString(strings.Repeat("0", max(0, digits-len(number))) + number)
	if err != nil || len(number) > digits {
		p.flaw("%.40q is not an IV of 128 bits", text)
		return ""
	}
	return string(iv)
}
