package cli

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkThatOutgrowsItsMemoryEndsWithTheReason(t *testing.T) {
	err := runWithin(t.Context(), 1<<20, func() error {
		<-t.Context().Done()
		return nil
	})
	require.ErrorContains(t, err, "GB of memory")

	own := errors.New("the work's own failure")
	require.Equal(t, own, runWithin(t.Context(), math.MaxInt64, func() error { return own }))
}
