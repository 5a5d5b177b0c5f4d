package hls

import (
	"cmp"
	"encoding/base64"
	"strings"
)

// The values of KEYFORMAT.
const (
	// Identity is for a URI that gives the key itself.
	Identity  = "identity"
	ClearKey  = "org.w3.clearkey"
	Widevine  = "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"
	PlayReady = "com.microsoft.playready"
	FairPlay  = "com.apple.streamingkeydelivery"
)

// A KeyTag is one #EXT-X-KEY line. A key has one for each way in which a player may get it.
type KeyTag struct {
	Method, Format, URI string
}

// ReadKeyTag reports false for any other line.
func ReadKeyTag(line string) (KeyTag, bool) {
	list, isKey := strings.CutPrefix(line, "#EXT-X-KEY:")
	if !isKey {
		return KeyTag{}, false
	}
	values, _ := attributes(list) // Parse reports a flaw.
	return KeyTag{values["METHOD"], strings.ToLower(cmp.Or(values["KEYFORMAT"], Identity)), values["URI"]}, true
}

// Data gives the bytes that the URI itself holds, or nil.
func (k KeyTag) Data() []byte {
	_, encoded, _ := strings.Cut(k.URI, ";base64,")
	data, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || !strings.HasPrefix(k.URI, "data:") {
		return nil
	}
	return data
}

// DataURI gives a URI that holds the bytes.
func DataURI(data []byte) string {
	return "data:text/plain;base64," + base64.StdEncoding.EncodeToString(data)
}
