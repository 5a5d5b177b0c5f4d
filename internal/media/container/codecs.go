package container

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// Reach is which browsers play a codec, through hls.js or Shaka Player. See journal/publishing.md.
type Reach int

// The reaches, the widest first.
const (
	AllBrowsers Reach = iota
	SomeBrowsers
	NoBrowser
)

// Codec is how a picture or a sound is coded.
type Codec struct {
	Name    string
	Picture bool
	Reach   Reach
}

func pictureCodec(name string, reach Reach) Codec { return Codec{name, true, reach} }
func soundCodec(name string, reach Reach) Codec   { return Codec{name, false, reach} }

var (
	avc, hevc = pictureCodec("H.264", AllBrowsers), pictureCodec("HEVC", SomeBrowsers)
	aac       = soundCodec("AAC", AllBrowsers)
	ac3, eac3 = soundCodec("AC-3", SomeBrowsers), soundCodec("E-AC-3", SomeBrowsers)
	latm      = soundCodec("AAC in LATM", NoBrowser)
	dts       = soundCodec("DTS", NoBrowser)
	mpeg2     = pictureCodec("MPEG-2", NoBrowser)
	mpeg4     = pictureCodec("MPEG-4 part 2", NoBrowser)
	vc1       = pictureCodec("VC-1", NoBrowser)

	// packetCodecs goes by an MPEG-TS stream's type.
	packetCodecs = map[byte]Codec{
		0x1b: avc, 0xdb: avc, 0x24: hevc, 0x01: pictureCodec("MPEG-1", NoBrowser), 0x02: mpeg2, 0x10: mpeg4, 0xea: vc1,
		0x0f: aac, 0xcf: aac, 0x03: soundCodec("MP3", AllBrowsers), 0x04: soundCodec("MP3", AllBrowsers), 0x11: latm,
		0x81: ac3, 0xc1: ac3, 0x87: eac3, 0xc2: eac3, 0x82: dts, 0x83: soundCodec("TrueHD", NoBrowser),
	}
	// privateCodecs goes by a descriptor's tag, or by the name that a registration descriptor holds.
	privateCodecs = map[string]Codec{
		"\x6a": ac3, "AC-3": ac3, "\x7a": eac3, "EAC3": eac3, "\x7b": dts, "DTS1": dts, "DTS2": dts, "DTS3": dts,
		"Opus": soundCodec("Opus in MPEG-TS", SomeBrowsers), "BSSD": soundCodec("PCM", NoBrowser), "AV01": pictureCodec("AV1 in MPEG-TS", SomeBrowsers),
	}
	// namedCodecs goes by an MP4 sample description, or by the first part of a name in CODECS.
	namedCodecs = map[string]Codec{
		"avc1": avc, "avc3": avc, "dva1": avc, "dvav": avc, "hvc1": hevc, "hev1": hevc, "dvh1": hevc, "dvhe": hevc,
		"vp09": pictureCodec("VP9", SomeBrowsers), "av01": pictureCodec("AV1", SomeBrowsers), "vvc1": pictureCodec("VVC", SomeBrowsers),
		"mp4v": pictureCodec("MPEG-4 part 2, MPEG-2 or JPEG", NoBrowser), "vc-1": vc1,
		"mp4a": aac, "ac-3": ac3, "ec-3": eac3, "ac-4": soundCodec("AC-4", SomeBrowsers), "alac": soundCodec("ALAC", SomeBrowsers),
		"Opus": soundCodec("Opus", AllBrowsers), "opus": soundCodec("Opus", AllBrowsers),
		"fLaC": soundCodec("FLAC", AllBrowsers), "flac": soundCodec("FLAC", AllBrowsers),
		"mha1": soundCodec("MPEG-H", SomeBrowsers), "mhm1": soundCodec("MPEG-H", SomeBrowsers), "iamf": soundCodec("IAMF", SomeBrowsers),
		"dtsc": dts, "dtse": dts, "dtsh": dts, "dtsx": dts,
	}
	// objectCodecs goes by the object type that an mp4a sample description holds.
	objectCodecs = map[uint64]Codec{
		0x40: aac, 0x66: aac, 0x67: aac, 0x68: aac, 0x69: soundCodec("MPEG audio in MP4", SomeBrowsers), 0x6b: soundCodec("MPEG audio in MP4", SomeBrowsers),
		0xa9: dts, 0xdd: soundCodec("Vorbis", NoBrowser),
	}
)

// Named gives the codec that the first part of a name in CODECS stands for, such as "avc1".
func Named(name string) (c Codec, known bool) {
	c, known = namedCodecs[name]
	return c, known
}

// Codecs gives those of a segment, which has passed Inspect.
func Codecs(b []byte, init Init) (codecs []Codec) {
	switch Sniff(b) {
	case TS:
		return packetCodecsOf(readPacketStreams(b))
	case PackedAudio:
		return packedCodecs(b)
	case MP4:
		if moov := find(b, "moov"); moov != nil {
			init, _ = readMovie(moov) // Inspect has read it.
		}
		for _, id := range init.order {
			if t := init.tracks[id]; t.handler == "vide" || t.handler == "soun" {
				codecs = append(codecs, t.codec())
			}
		}
	}
	return codecs
}

func packedCodecs(b []byte) []Codec {
	b = afterTags(b)
	if bytes.HasPrefix(b, ac3Start) {
		return []Codec{ac3}
	}
	return []Codec{aac.refined(b)}
}

func (t track) codec() Codec {
	picture := t.handler == "vide"
	boxes := from(t.entries[0].body, soundEntryBytes)
	if picture {
		boxes = from(t.entries[0].body, visualEntryBytes)
	}
	name := cmp.Or(string(find(boxes, "sinf", "frma")), t.coding) // An encrypted track keeps its own name there.
	c, known := namedCodecs[name]
	switch {
	case name == "encv" || name == "enca":
		return Codec{"encrypted, in a codec that it doesn't name", picture, SomeBrowsers}
	case !known:
		return Codec{fmt.Sprintf("the codec %.4q", name), picture, NoBrowser}
	case c == avc:
		return avcOf(from(find(boxes, "avcC"), 1))
	case c == aac:
		es := fullBox(find(boxes, "esds")).descriptor()
		es.take(3) // its ID and flags
		return cmp.Or(objectCodecs[es.descriptor().next(1)], aac)
	}
	return c
}

// avcOf takes bytes that begin with the profile. Tablets' decoders have only 8 bits and 4:2:0.
func avcOf(profile []byte) Codec {
	const high = 100
	if len(profile) > 0 && profile[0] > high {
		return pictureCodec("H.264 with 10 bits, 4:2:2 or 4:4:4", SomeBrowsers)
	}
	return avc
}

func packetCodecsOf(streams packetStreams) (codecs []Codec) {
	p, _ := streams.program() // Without its table, a segment shows no codecs.
	for _, row := range p.rows {
		s := streams.of(row.pid)
		c := cmp.Or(packetCodecs[row.kind], privateCodec(row.descriptors))
		switch {
		case s.units == 0:
		case c.Name != "":
			codecs = append(codecs, c.refined(s.firstPayload()))
		case s.samples > 0:
			codecs = append(codecs, Codec{fmt.Sprintf("of the MPEG-TS type %#02x", row.kind), s.picture, NoBrowser})
		case len(row.descriptors) == 0 && row.kind == privateData: // so ffmpeg writes FLAC, Vorbis and PCM
			codecs = append(codecs, soundCodec("data of an unknown kind", SomeBrowsers))
		}
	}
	return codecs
}

// privateData is the type of an MPEG-TS stream that only its descriptors can explain.
const privateData = 0x06

func privateCodec(descriptors []byte) (c Codec) {
	const registration, nameBytes = 0x05, 4
	for f := (fields{rest: descriptors}); len(f.rest) > 0; {
		key := f.take(1)
		body := f.take(f.next(1))
		if key[0] == registration {
			key = body[:min(len(body), nameBytes)]
		}
		c = cmp.Or(c, privateCodecs[string(key)])
	}
	return c
}

// refined tells apart, by a stream's first bytes, what a container gives one name.
func (c Codec) refined(b []byte) Codec {
	const headerBytes, layerThree, lowComplexity, sequenceSet = 4, 1, 1, 7
	adtsSize, _ := adtsFrame(b)
	isMPEGAudio := len(b) >= headerBytes && b[0] == 0xff && b[1]&0xe0 == 0xe0 && adtsSize == 0
	switch {
	case c == avc:
		units := splitUnits(b)
		at := slices.IndexFunc(units, func(u []byte) bool { return u[0]&0x1f == sequenceSet })
		if at >= 0 {
			return avcOf(units[at][1:])
		}
	case c.Picture:
	case c == aac && len(b) >= headerBytes && b[0] == 0x56 && b[1]&0xe0 == 0xe0:
		return latm
	case isMPEGAudio && b[1]>>1&3 != layerThree:
		return soundCodec("MP2", NoBrowser)
	case adtsSize > 0 && b[2]&1 == 0 && b[3]>>6 == 0:
		return soundCodec("AAC with channels in no standard layout", SomeBrowsers)
	case adtsSize > 0 && b[2]>>6 != lowComplexity:
		return soundCodec("AAC in its Main or LTP profile", SomeBrowsers)
	}
	return c
}

// otherContainers are those that HLS doesn't have, by their first bytes.
var otherContainers = []struct{ start, name string }{
	{"FLV\x01", "FLV"}, {"RIFF", "AVI or WAV"}, {"OggS", "Ogg"}, {"\x1a\x45\xdf\xa3", "a Matroska or WebM file"},
	{"\x00\x00\x01\xba", "an MPEG program stream"}, {"\x30\x26\xb2\x75", "Windows Media"},
}

// OtherContainer names a container that no browser's player reads, or gives "".
func OtherContainer(b []byte) string {
	const stampBytes = 4 // before each packet of a Blu-ray or a camcorder
	synced := func(packet int) bool {
		return bytes.HasPrefix(from(b, stampBytes+packet*(stampBytes+tsPacket)), []byte{tsSync})
	}
	switch {
	case Sniff(b) != Unknown:
		return ""
	case synced(0) && synced(1) && synced(2) && synced(3) && synced(4):
		return "M2TS, with packets of 192 bytes"
	}
	for _, c := range otherContainers {
		if bytes.HasPrefix(b, []byte(c.start)) {
			return c.name
		}
	}
	return ""
}
