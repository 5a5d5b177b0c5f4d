package tablet

import (
	"bytes"
	"crypto/sha256"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

// slowBuffers is a shelf whose every buffer waits for the garbage collector.
type slowBuffers struct{ shelf.Shelf }

func (slowBuffers) Buffer(size int32) []byte {
	time.Sleep(time.Second)
	return make([]byte, size)
}

func TestAChunksFirstBytesAreTimedAsTheyCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &get{shelf: slowBuffers{}, want: title.Chunk{Size: 1000}, digest: sha256.New()}
		came := time.Now()
		cutShort := io.NopCloser(bytes.NewReader(make([]byte, 16)))
		require.Error(t, g.receive(cutShort, func() {}))
		require.Equal(t, tally.Tally{{First: came, Last: came, Bytes: 16}}, g.tally)
	})
}
