package publish

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f files) eachSegment(change func([]byte) []byte) files {
	changed := f.with(nil)
	for name, content := range f {
		if strings.HasSuffix(name, ".ts") {
			changed[name] = string(change([]byte(content)))
		}
	}
	return changed
}

func (f files) asBin() files {
	renamed := files{}
	for name, content := range f.with(files{"index.m3u8": strings.ReplaceAll(f["index.m3u8"], ".ts", ".bin")}) {
		renamed[strings.Replace(name, ".ts", ".bin", 1)] = content
	}
	return renamed
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestSegmentsThatAreNoMediaAreRefused(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+asPackage+"index.m3u8")
	gzipped := f.eachSegment(func(b []byte) []byte {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err := w.Write(b)
		require.NoError(t, err)
		require.NoError(t, w.Close())
		return packed.Bytes()
	})
	inBase64 := f.eachSegment(func(b []byte) []byte { return base64.StdEncoding.AppendEncode(nil, b) })
	overwritten := f.eachSegment(func(b []byte) []byte { return noise(len(b)) })
	require.ErrorContains(t, readIndex(t, gzipped), "gzip")
	require.ErrorContains(t, readIndex(t, gzipped.asBin()), "gzip")
	require.ErrorContains(t, readIndex(t, inBase64), "base64")
	require.ErrorContains(t, readIndex(t, inBase64.asBin()), "base64")
	require.ErrorContains(t, readIndex(t, overwritten), "named as MPEG-TS")
	require.ErrorContains(t, readIndex(t, f.eachSegment(func([]byte) []byte { return noise(100 * tsPacket) })), "named as MPEG-TS")
	ofOneSize := f.eachSegment(func([]byte) []byte { return noise(5000) })
	require.ErrorContains(t, readIndex(t, ofOneSize), "named as MPEG-TS")

	for _, meant := range []files{overwritten.asBin(), ofOneSize.asBin()} {
		require.Contains(t, strings.Join(read(t, meant).Warnings, "\n"), "unchecked")
	}
}

func TestSoundSegmentsNeedNoTag(t *testing.T) {
	t.Parallel()
	for extension, options := range map[string]string{"ac3": "", "eac3": "", "mp3": "-segment_format_options id3v2_version=0:write_xing=0 "} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			f := packaged(t, "-f lavfi -i sine=d=5:r=48000 -f segment -segment_time 2 "+options+"-segment_list index.m3u8 %d."+extension)
			require.NoError(t, readIndex(t, f))
			require.ErrorContains(t, readIndex(t, f.with(files{"1." + extension: string(noise(5000))})), "1."+extension+" is damaged")
		})
	}
}
