package store

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/offer/disk"
)

// stallingFile holds up its first write until answer is closed.
type stallingFile struct {
	disk.File
	hasStalled atomic.Bool
	answer     chan struct{}
}

func (f *stallingFile) WriteAt(p []byte, off int64) (int, error) {
	if !f.hasStalled.Swap(true) {
		<-f.answer
	}
	return f.File.WriteAt(p, off)
}

func TestAWriteThatHangsIsGivenUpAndSpoilsNoLaterChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, err := disk.OpenDir(t.TempDir())
		require.NoError(t, err)
		s := open(t, dir, 1<<20)
		defer s.Close()
		file := &stallingFile{File: s.data, answer: make(chan struct{})}
		s.data = file
		for n := range 2 {
			c, b := content(n, 1000)
			require.ErrorIs(t, s.Put(c, Written, bytes.NewReader(b)), diskcall.ErrHung)
		}
		require.Zero(t, s.Usage().Used)

		close(file.answer)
		synctest.Wait()
		id := put(t, s, 1, 1000, Written)
		require.Len(t, commit(t, s), 1)
		require.NoError(t, s.Verify(id))
	})
}
