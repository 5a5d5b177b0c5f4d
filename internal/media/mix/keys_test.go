package mix_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/drmtest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
)

type protection = drmtest.Protection

var allSystems = []string{hls.FairPlay, hls.Widevine, hls.ClearKey}

func protectedCopy(t *testing.T, clearDir string, large, small protection) (dir string) {
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(clearDir)))
	large.Apply(t, dir, "r0-.m3u8")
	small.Apply(t, dir, "r1-.m3u8")
	return dir
}

func TestProtectedRungsMixIfOneLicenceCanHaveAllTheirKeys(t *testing.T) {
	t.Parallel()
	source := pair(t, fragments+" -an", "")
	for _, c := range []struct {
		formats  []string
		change   func(small *protection)
		obstacle string
	}{
		{allSystems, func(p *protection) { p.IV = 1 }, ""},
		{allSystems, func(p *protection) { p.Key = 1 }, ""},
		{nil, func(p *protection) { p.Key = 1 }, ""},
		{[]string{hls.Identity}, func(p *protection) { p.IV = 1 }, ""},
		{[]string{hls.FairPlay}, func(*protection) {}, ""},
		{[]string{hls.Identity}, func(p *protection) { p.Key = 1 }, "#EXT-X-KEY"},
		{[]string{hls.FairPlay}, func(p *protection) { p.Key = 1 }, "#EXT-X-KEY"},
		{allSystems, func(p *protection) { p.Content = "small" }, "#EXT-X-KEY"},
		{allSystems, func(p *protection) { p.Scheme = "cenc" }, "scheme"},
		{allSystems, func(p *protection) { p.ClearLead = 1 }, "scheme"},
	} {
		large := protection{Scheme: "cbcs", Formats: c.formats}
		small := large
		c.change(&small)
		requireObstacle(t, protectedCopy(t, source, large, small), c.obstacle)
	}
}

// decrypted gives a chunk's samples as a player has them: by the init section, and by any sample group in the chunk.
func decrypted(t *testing.T, section, chunk []byte) (samples [][]byte) {
	f, err := mp4.DecodeFile(bytes.NewReader(slices.Concat(section, chunk)))
	require.NoError(t, err)
	fragment, sinf := f.Segments[0].Fragments[0], f.Init.Moov.GetSinf(1)
	traf := fragment.Moof.Traf
	full, err := fragment.GetFullSamples(f.Init.Moov.Mvex.Trex)
	require.NoError(t, err)
	for i, s := range full {
		samples = append(samples, s.Data)
		if sinf == nil || traf.Tfhd.SampleDescriptionIndex == 2 {
			continue
		}
		require.EqualValues(t, traf.Senc.StartPos+16-fragment.Moof.StartPos, traf.Saio.Offset[0])
		tenc := *sinf.Schi.Tenc
		if traf.Sgpd != nil {
			group := traf.Sgpd.SampleGroupEntries[0].(*mp4.SeigSampleGroupEntry)
			tenc.DefaultKID, tenc.DefaultConstantIV = group.KID, group.ConstantIV
		}
		key := drmtest.Secret(tenc.DefaultKID)
		if sinf.Schm.SchemeType == "cbcs" {
			require.NoError(t, mp4.DecryptSampleCbcs(s.Data, key, tenc.DefaultConstantIV, traf.Senc.SubSamples[i], &tenc))
		} else {
			require.NoError(t, mp4.CryptSampleCenc(s.Data, key, slices.Concat(traf.Senc.IVs[i], make([]byte, 8)), traf.Senc.SubSamples[i]))
		}
	}
	return samples
}

func fitted(t *testing.T, dir string, rung, index int) (section, chunk []byte) {
	p := read(t, dir)
	v := mixOf(p).Variants[0]
	chunk, err := p.Chunk(v.Tracks()[rung], index)
	require.NoError(t, err)
	chunk, err = v.Fit(v.Tracks()[rung], int32(index), chunk, container.Ends{})
	require.NoError(t, err)
	section, err = os.ReadFile(filepath.Join(dir, "init0.mp4"))
	require.NoError(t, err)
	return section, chunk
}

func TestAMixedProtectedChunkDecryptsToTheMixedClearOne(t *testing.T) {
	t.Parallel()
	for _, coding := range []string{"-x264-params aud=1", hevc} {
		source := pair(t, fragments+" -an "+coding, "")
		for _, large := range []protection{{Scheme: "cenc"}, {Scheme: "cbcs"}, {Scheme: "cbcs", ClearLead: 1}} {
			small := large
			small.Key, small.IV = 1, 1
			dir := protectedCopy(t, source, large, small)
			for n := range 6 {
				section, chunk := fitted(t, source, n%2, n/2)
				want := decrypted(t, section, chunk)
				section, chunk = fitted(t, dir, n%2, n/2)
				require.Equal(t, want, decrypted(t, section, chunk), "%s %v %d", coding, large, n)
			}
		}
	}
}

func twoKeys(t *testing.T) (dir string) {
	return protectedCopy(t, pair(t, fragments+" -an", ""),
		protection{Scheme: "cbcs", Formats: allSystems, Content: "film"}, protection{Scheme: "cbcs", Formats: allSystems, Content: "film", Key: 1})
}

func TestAMixedVariantAsksForEveryRungsKey(t *testing.T) {
	t.Parallel()
	p := read(t, twoKeys(t))
	for _, f := range p.Manifest.Findings {
		require.Equal(t, f.Track, f.Lead, "an earlier release must not mix them")
	}
	v := mixOf(p).Variants[0]
	playlist := string(v.Playlist(func(index int32) string { return fmt.Sprint(index) }))
	require.Contains(t, playlist, `#EXT-X-MAP:URI="init0.mp4?0`+mix.InitSuffix+`"`)
	requests := container.KeyHeaders(v.Init(0))
	for line := range strings.Lines(playlist) {
		tag, isKey := hls.ReadKeyTag(line)
		if isKey {
			requests = append(requests, tag.Data())
		}
	}
	require.Len(t, requests, 4)
	for _, request := range requests {
		require.True(t, bytes.Contains(request, drmtest.ID(0)) && bytes.Contains(request, drmtest.ID(1)), "%q", request)
	}
	widevine, err := mp4.PsshBoxesFromBytes(requests[0])
	require.NoError(t, err)
	require.Equal(t, "\x12\x10"+string(drmtest.ID(0))+"\x12\x10"+string(drmtest.ID(1))+"\x22\x04film", string(widevine[0].Data))
}

func TestAHeaderKeepsTheKeysThatItNamed(t *testing.T) {
	sound, picture := container.KeyID(drmtest.ID(0)), container.KeyID(drmtest.ID(1))
	header, isWhole := container.ReadKeyHeader(container.CommonHeader.Naming([]container.KeyID{sound}))
	require.True(t, isWhole)
	require.Equal(t, container.CommonHeader.Naming([]container.KeyID{sound, picture}), header.Naming([]container.KeyID{picture}))
}

func TestDamagedProtectionIsNeverAPanic(t *testing.T) {
	t.Parallel()
	section, chunk := fitted(t, twoKeys(t), 1, 0)
	random := rand.New(rand.NewPCG(1, 2))
	damaged := func(b []byte) []byte {
		b = bytes.Clone(b)
		for range random.IntN(3) {
			b[random.IntN(min(len(b), 1200))] = byte(random.Uint32())
		}
		return b
	}
	for range 5000 {
		b := damaged(section)
		for _, header := range container.KeyHeaders(b) {
			container.ReadKeyHeader(header)
		}
		init, _ := container.ReadInit(b)
		_, _ = container.Describe(damaged(chunk), init)
		_, _ = init.Restate(damaged(chunk), container.Init{})
	}
}

func TestAProtectedTitleThatAnEarlierReleaseLeftUnreadIsExaminedAgain(t *testing.T) {
	t.Parallel()
	m := read(t, twoKeys(t)).Manifest
	require.True(t, mix.IsExamined(m))
	m.Findings[1].Obstacle = "chunk 0 has common encryption, under which no parameter set can be put into a key frame"
	require.False(t, mix.IsExamined(m))
}
