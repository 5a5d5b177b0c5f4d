package ap

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
)

// hangingTable counts the reads that wait for answer, once that is set.
type hangingTable struct {
	io.ReaderAt
	answer chan struct{}
	hung   atomic.Int32
}

func (h *hangingTable) ReadAt(p []byte, off int64) (int, error) {
	if h.answer != nil {
		h.hung.Add(1)
		<-h.answer
	}
	return h.ReaderAt.ReadAt(p, off)
}

func TestRequestsDoWithoutATrackTableThatHangs(t *testing.T) {
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: 1, Spans: []placement.Span{{End: 9, Level: 1}}}})
	require.NoError(t, err)
	card := &hangingTable{ReaderAt: bytes.NewReader(table.Encode())}
	file, err := placement.OpenTableFile(card, int64(len(table.Encode())))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		all := newTracks(&manifests{core: &core{env: &env{log: slog.Default()}}})
		all.locator.Store(placement.NewLocator(file))
		card.answer = make(chan struct{})
		began := time.Now()
		var crowd sync.WaitGroup
		for range 400 {
			crowd.Go(func() { all.locate(1) })
		}
		crowd.Wait()
		all.locate(1)
		require.Equal(t, tableWait, time.Since(began))
		require.EqualValues(t, mostTableReads, card.hung.Load())

		close(card.answer)
		synctest.Wait()
		require.True(t, all.locator.Load().Has(1))
	})
}
