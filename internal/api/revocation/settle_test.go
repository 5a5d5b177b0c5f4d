//go:build unix

package revocation

import (
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettleOutlastsAWriteThatHearHasGivenUpOn(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	require.NoError(t, os.Remove(b.path))
	require.NoError(t, syscall.Mkfifo(b.path, 0o600))
	require.ErrorIs(t, b.Hear(b.sign(at(1, 5), at(1, 6), "", "stolen")), errHanging)
	go func() {
		if pipe, err := os.Open(b.path); err == nil {
			_, _ = io.Copy(io.Discard, pipe)
			_ = pipe.Close()
		}
	}()
	require.NoError(t, b.Settle())
	require.Nil(t, b.saving)
}
