// Package drmtest gives tests packages under common encryption, and a ClearKey licence server for them. The encryption
// is mp4ff's, so it shares no code with what reads it.
package drmtest

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// Protection says how to encrypt a rendition.
type Protection struct {
	// Scheme is "cenc" or "cbcs".
	Scheme string
	// Key and IV choose one of each.
	Key, IV byte
	// Formats are the KEYFORMATs that the playlist gets.
	Formats []string
	// Content is what Widevine's header has beside the key's ID.
	Content string
	// ClearLead is how many segments stay clear, under a sample description of their own.
	ClearLead int
	// KeyChangesAt, unless it is 0, is the first segment whose fragments name the next key. No tag does.
	KeyChangesAt int
}

// ID gives that of a key.
func ID(key byte) []byte { return bytes.Repeat([]byte{0xa0 + key}, 16) }

// Secret gives the key that has an ID.
func Secret(id []byte) []byte {
	sum := sha256.Sum256(id)
	return sum[:16]
}

// Apply encrypts, in place, a rendition of fMP4 that has one track and a file for each segment.
func (p Protection) Apply(t testing.TB, dir, playlist string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, playlist))
	require.NoError(t, err)
	media, err := hls.Parse(playlist, text)
	require.NoError(t, err)
	id, iv := ID(p.Key), bytes.Repeat([]byte{1 + p.IV}, map[string]int{"cenc": 8, "cbcs": 16}[p.Scheme])
	tags, headers := p.signalling(t)
	var state *mp4.InitProtectData
	rewrite(t, filepath.Join(dir, media.Segments[0].Init.Path), func(f *mp4.File) {
		stsd := f.Init.Moov.Trak.Mdia.Minf.Stbl.Stsd
		plain, err := mp4.CloneBox(stsd.Children[0])
		require.NoError(t, err)
		state, err = mp4.InitProtect(f.Init, Secret(id), iv, p.Scheme, id, headers)
		require.NoError(t, err)
		if p.ClearLead > 0 {
			stsd.AddChild(plain)
		}
	})
	for i, s := range media.Segments {
		rewrite(t, filepath.Join(dir, s.Path), func(f *mp4.File) {
			segment := f.Segments[0]
			segment.Sidx, segment.Sidxs = nil, nil
			if p.KeyChangesAt > 0 && i >= p.KeyChangesAt {
				id = ID(p.Key + 1)
				nameKey(t, segment.Fragments[0].Moof.Traf, id, state.Tenc)
			}
			if i >= p.ClearLead {
				iv, err = mp4.EncryptFragments(segment.Fragments, Secret(id), iv, state)
				require.NoError(t, err)
				return
			}
			const hasDescription = 2
			tfhd := segment.Fragments[0].Moof.Traf.Tfhd
			tfhd.Flags |= hasDescription
			tfhd.SampleDescriptionIndex = 2
		})
	}
	entries := strings.Split(string(text), "#EXTINF")
	entries[p.ClearLead] += tags
	require.NoError(t, os.WriteFile(filepath.Join(dir, playlist), []byte(strings.Join(entries, "#EXTINF")), 0o600))
}

// nameKey puts all of a fragment's samples in a group that has a key of its own.
func nameKey(t testing.TB, traf *mp4.TrafBox, id []byte, usual *mp4.TencBox) {
	const ownFirstGroup = 0x10001
	group := &mp4.SeigSampleGroupEntry{
		CryptByteBlock: usual.DefaultCryptByteBlock, SkipByteBlock: usual.DefaultSkipByteBlock, IsProtected: 1,
		PerSampleIVSize: usual.DefaultPerSampleIVSize, KID: id, ConstantIV: usual.DefaultConstantIV,
	}
	require.NoError(t, traf.AddChild(&mp4.SbgpBox{
		GroupingType: "seig", SampleCounts: []uint32{traf.Trun.SampleCount()}, GroupDescriptionIndices: []uint32{ownFirstGroup},
	}))
	require.NoError(t, traf.AddChild(&mp4.SgpdBox{
		Version: 1, GroupingType: "seig", DefaultLength: uint32(group.Size()), SampleGroupEntries: []mp4.SampleGroupEntry{group},
	}))
}

func (p Protection) signalling(t testing.TB) (tags string, headers []*mp4.PsshBox) {
	id, method := ID(p.Key), map[string]string{"cenc": "SAMPLE-AES-CTR", "cbcs": "SAMPLE-AES"}[p.Scheme]
	header := func(system string, ids []string, data []byte) []byte {
		pssh, err := mp4.NewPsshBox(system, ids, data)
		require.NoError(t, err)
		headers = append(headers, pssh)
		var b bytes.Buffer
		require.NoError(t, pssh.Encode(&b))
		return b.Bytes()
	}
	for _, format := range p.Formats {
		uri := fmt.Sprintf("skd://%x", id)
		switch format {
		case hls.ClearKey:
			header(container.CommonSystem, []string{hex.EncodeToString(id)}, nil)
			uri = hls.DataURI(id)
		case hls.Widevine:
			uri = hls.DataURI(header(container.WidevineSystem, nil, slices.Concat([]byte{0x12, 16}, id, []byte{0x22, byte(len(p.Content))}, []byte(p.Content))))
		case hls.Identity:
			uri = hls.DataURI(Secret(id))
		}
		tags += fmt.Sprintf("#EXT-X-KEY:METHOD=%s,URI=%q,KEYID=0x%x,KEYFORMAT=%q,KEYFORMATVERSIONS=\"1\"\n", method, uri, id, format)
	}
	return tags, headers
}

func rewrite(t testing.TB, path string, change func(*mp4.File)) {
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	f, err := mp4.DecodeFile(bytes.NewReader(b))
	require.NoError(t, err)
	change(f)
	var out bytes.Buffer
	require.NoError(t, f.Encode(&out))
	require.NoError(t, os.WriteFile(path, out.Bytes(), 0o600))
}

// ServeLicence answers a ClearKey request with the keys that it names, and no others.
func ServeLicence(w http.ResponseWriter, r *http.Request) {
	var request struct{ Kids []string }
	err := json.NewDecoder(r.Body).Decode(&request)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var keys []map[string]string
	for _, kid := range request.Kids {
		id, _ := base64.RawURLEncoding.DecodeString(kid) // A wrong key shows as a film that doesn't play.
		keys = append(keys, map[string]string{"kty": "oct", "kid": kid, "k": base64.RawURLEncoding.EncodeToString(Secret(id))})
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"keys": keys, "type": "temporary"}) // It fails only if the caller has gone.
}
