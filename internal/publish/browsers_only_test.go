package publish

import (
	"crypto/aes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/hls"
)

func TestEncryptionThatExoPlayerLacksNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	key := strings.Repeat("k", 32)
	block, err := aes.NewCipher([]byte(key))
	require.NoError(t, err)
	segment := hls.Encrypt([]byte(packaged(t, brief+"a.m3u8")["a0.ts"]), block, make([]byte, aes.BlockSize))
	f := files{"index.m3u8": vod(`#EXT-X-KEY:METHOD=AES-256,URI="key"`, "#EXTINF:1,", "0.ts"), "key": key, "0.ts": string(segment)}
	origin, item := newOrigin(), Item{Name: "film", Source: f.write(t)}

	_, err = Publisher{Origin: origin}.Publish(t.Context(), item)
	require.ErrorContains(t, err, "AES-256, which ExoPlayer")
	require.ErrorContains(t, err, "--browsers-only")
	require.Empty(t, origin.titles)

	_, err = Publisher{Origin: origin, BrowsersOnly: true}.Publish(t.Context(), item)
	require.NoError(t, err)
	require.Len(t, origin.titles, 1)
}
