package container

import (
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The IDs of key systems. ClearKey goes by CommonSystem, whose header has only key IDs.
const (
	CommonSystem    = "1077efecc0b24d02ace33c1e52e2fb4b"
	WidevineSystem  = "edef8ba979d64acea3c827dcd51d21ed"
	PlayReadySystem = "9a04f07998404286ab92e65be0885f95"
	FairPlaySystem  = "94ce86fb07ff4f43adb893d2fa968ca2"
)

// widevineKeyField is that of the key IDs in Widevine's data, which is a protocol buffer.
const widevineKeyField = 2

// A KeyHeader is a pssh box (ISO 23001-7, 8.1), from which one key system makes its request for a licence.
type KeyHeader struct {
	System string
	// Terms is its data, apart from any key IDs that can be read.
	Terms string
	// keysInBox and keysInData say where it names its keys.
	keys                  []KeyID
	keysInBox, keysInData bool
}

// CommonHeader is that of CommonSystem.
var CommonHeader = KeyHeader{System: CommonSystem, keysInBox: true}

// ReadKeyHeader reads bytes that are one pssh box.
func ReadKeyHeader(b []byte) (h KeyHeader, ok bool) {
	boxes, err := readBoxes(b)
	if err != nil || len(boxes) != 1 || boxes[0].name != "pssh" {
		return h, false
	}
	const idBytes = len(KeyID{})
	f := fullBox(boxes[0].body)
	h.System, h.keysInBox = hex.EncodeToString(f.take(uint64(idBytes))), f.version > 0
	if h.keysInBox {
		for id := range slices.Chunk(f.take(f.next(4)*uint64(idBytes)), idBytes) {
			h.keys = AddKeys(h.keys, KeyID(id))
		}
	}
	data := f.take(f.next(4))
	for h.System == WidevineSystem && len(data) > 0 {
		field, _, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field == widevineKeyField && size == len(appendWidevineKey(nil, KeyID{})) {
			h.keys, h.keysInData = AddKeys(h.keys, KeyID(data[size-idBytes:])), true
		} else {
			h.Terms += string(data[:size])
		}
		data = data[size:]
	}
	h.Terms += string(data)
	return h, !f.short
}

func appendWidevineKey(data []byte, key KeyID) []byte {
	return protowire.AppendBytes(protowire.AppendTag(data, widevineKeyField, protowire.BytesType), key[:])
}

// Naming gives the header as a box, with the given keys too wherever it names any.
func (h KeyHeader) Naming(more []KeyID) []byte {
	var version uint64
	var listed, data []byte
	keys := AddKeys(h.keys, more...)
	if h.keysInBox {
		version, listed = 1, words(nil, uint64(len(keys)))
	}
	for _, key := range keys {
		if h.keysInBox {
			listed = append(listed, key[:]...)
		}
		if h.keysInData {
			data = appendWidevineKey(data, key)
		}
	}
	data = append(data, h.Terms...)
	system, _ := hex.DecodeString(h.System) // It was encoded here.
	return appendBox(nil, "pssh", words(nil, version<<24), system, listed, words(nil, uint64(len(data))), data)
}

// KeyHeaders gives an init section's pssh boxes, each whole.
func KeyHeaders(section []byte) (headers [][]byte) {
	for _, body := range all(find(section, "moov"), "pssh") {
		headers = append(headers, appendBox(nil, "pssh", body))
	}
	return headers
}

// WithKeyHeaders gives an init section with those pssh boxes in place of its own.
func WithKeyHeaders(section []byte, headers [][]byte) []byte {
	return replaced(section, func(moov []byte) (out []byte) {
		boxes, _ := readBoxes(moov) // ReadInit reports damage.
		for _, x := range boxes {
			if x.name != "pssh" {
				out = appendBox(out, x.name, x.body)
			}
		}
		return append(out, slices.Concat(headers...)...)
	}, "moov")
}
