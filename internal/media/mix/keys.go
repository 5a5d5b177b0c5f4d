package mix

import (
	"cmp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// Under common encryption a restated chunk names its own key, so rungs with different keys mix if the player has them all.
// It asks for a licence by the largest rung's playlist and init section. Those are made to name every rung's key, which is
// sound only where the rungs' requests differ in nothing but their key IDs.

// InitSuffix follows a chunk's query in the URI of the init section that Variant.Init gives for it.
const InitSuffix = ".init"

// keyIDs gives those of all the rung's init sections, in their order.
func (r *rung) keyIDs() (ids []container.KeyID) {
	var last hls.Init
	for _, s := range r.media.Segments {
		if s.Init != last {
			ids, last = container.AddKeys(ids, r.inits[s.Init].Keys()...), s.Init
		}
	}
	return ids
}

// A keyRequest is one way in which a player may ask for a rung's keys, without their IDs. It is only for comparing.
type keyRequest struct {
	// chunk is the first that it is for.
	chunk                 int
	method, system, terms string
}

// isOptional reports the systems whose requests can't be made to name other keys, and that no Android tablet needs.
func isOptional(system string) bool {
	return slices.Contains([]string{hls.FairPlay, hls.PlayReady, container.FairPlaySystem, container.PlayReadySystem}, system)
}

// needed leaves out the optional requests, if there is any other.
func needed(requests []keyRequest) []keyRequest {
	if !slices.ContainsFunc(requests, func(q keyRequest) bool { return !isOptional(q.system) }) {
		return requests
	}
	return slices.DeleteFunc(requests, func(q keyRequest) bool { return isOptional(q.system) })
}

// playlistRequests gives the needed ones of the playlist.
func (r *rung) playlistRequests() (requests []keyRequest) {
	chunk, ids := 0, r.keyIDs()
	for _, line := range r.media.Lines() {
		if hls.IsURI(line) {
			chunk++
		}
		tag, isKey := hls.ReadKeyTag(line)
		if !isKey || tag.URI == "" {
			continue
		}
		q := keyRequest{chunk: chunk, method: tag.Method, system: tag.Format}
		header, isHeader := container.ReadKeyHeader(tag.Data())
		switch {
		case isHeader:
			q.terms = header.System + header.Terms
		case !namesKey(tag, ids):
			file, _ := hls.Resolve(r.media.Path, tag.URI) // One that is no file goes by its URI.
			q.terms = cmp.Or(r.keys[file.Path].secret, file.Path, tag.URI)
		}
		requests = append(requests, q)
	}
	return needed(requests)
}

// namesKey reports a tag whose URI holds only one of those IDs.
func namesKey(tag hls.KeyTag, ids []container.KeyID) bool {
	data := tag.Data()
	return len(data) == len(container.KeyID{}) && slices.Contains(ids, container.KeyID(data))
}

// requests gives the needed ones of the init section.
func (s initSection) requests() (requests []keyRequest) {
	for _, b := range container.KeyHeaders(s.bytes) {
		header, _ := container.ReadKeyHeader(b) // Of a damaged one, what can be read is compared.
		if header.System != container.CommonSystem && !isOptional(header.System) {
			requests = append(requests, keyRequest{system: header.System, terms: header.Terms})
		}
	}
	return requests
}

// licenceDifference names what would leave a player of the lead's playlist without the rung's keys, or gives "".
func (r *rung) licenceDifference(lead *rung) string {
	if len(r.keyIDs()) == 0 {
		return ""
	}
	requests := r.playlistRequests()
	if !slices.Equal(requests, lead.playlistRequests()) {
		return "its #EXT-X-KEY, by more than key IDs"
	}
	if slices.Equal(r.keyIDs(), lead.keyIDs()) {
		return ""
	}
	givesOneKey := func(q keyRequest) bool { return q.system == hls.Identity && q.terms != "" }
	sameHeaders := func(a, b hls.Segment) bool {
		return slices.Equal(r.inits[a.Init].requests(), lead.inits[b.Init].requests())
	}
	if slices.ContainsFunc(requests, givesOneKey) || !slices.EqualFunc(r.media.Segments, lead.media.Segments, sameHeaders) {
		return "its key, which one licence can't be asked to bring with the other"
	}
	return ""
}

// MixesProtected reports whether a variant has several rungs under common encryption.
func (t *Title) MixesProtected() bool {
	return slices.ContainsFunc(t.Variants, func(v *Variant) bool { return len(v.rungs) > 1 && len(v.rungs[0].keyIDs()) > 0 })
}

// findKeys sets the variant's keys.
func (v *Variant) findKeys() {
	var ids []container.KeyID
	for _, r := range v.rungs {
		ids = container.AddKeys(ids, r.keyIDs()...)
	}
	if len(ids) > len(v.rungs[0].keyIDs()) {
		v.keys = ids
	}
}

// lines gives those of the largest rung's playlist, made to ask for the variant's keys.
func (v *Variant) lines() (lines []string) {
	lead := v.rungs[0]
	if v.keys == nil {
		return lead.media.Lines()
	}
	requests := lead.playlistRequests()
	for _, line := range lead.media.Lines() {
		tag, isKey := hls.ReadKeyTag(line)
		isNeeded := slices.ContainsFunc(requests, func(q keyRequest) bool { return q.system == tag.Format })
		switch {
		case !isKey || tag.URI == "":
			lines = append(lines, line)
		case isNeeded:
			lines = append(lines, strings.Replace(line, tag.URI, v.uriForAllKeys(tag), 1))
		}
	}
	return lines
}

func (v *Variant) uriForAllKeys(tag hls.KeyTag) string {
	header, isHeader := container.ReadKeyHeader(tag.Data())
	switch {
	case isHeader:
		return hls.DataURI(header.Naming(v.keys))
	case tag.Format == hls.ClearKey && namesKey(tag, v.keys): // hls.js reads only the first ID.
		var ids []byte
		for _, id := range container.AddKeys([]container.KeyID{container.KeyID(tag.Data())}, v.keys...) {
			ids = append(ids, id[:]...)
		}
		return hls.DataURI(ids)
	}
	return tag.URI
}

// Init gives a chunk's init section, or nil where the published file serves.
func (v *Variant) Init(index int32) []byte {
	lead := v.rungs[0]
	if int(index) >= len(lead.media.Segments) {
		return nil
	}
	named := lead.media.Segments[index].Init
	section := lead.inits[named]
	switch {
	case v.keys != nil && len(section.Keys()) > 0:
		return v.askingForAllKeys(section)
	case named.Size != hls.WholeFile: // GStreamer would apply its range to the next chunk, which has none.
		return section.published
	}
	return nil
}

func (v *Variant) askingForAllKeys(section initSection) []byte {
	var headers [][]byte
	common := container.CommonHeader
	for _, b := range container.KeyHeaders(section.bytes) {
		header, isWhole := container.ReadKeyHeader(b)
		switch {
		case !isWhole:
		case header.System == container.CommonSystem:
			common = header
		default:
			headers = append(headers, header.Naming(v.keys))
		}
	}
	return container.WithKeyHeaders(section.bytes, append(headers, common.Naming(v.keys)))
}
