package holder

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

func TestDoneDoesNotRepeatAReviewThatHasRun(t *testing.T) {
	h, err := New(Config{}, nil, slices.Values([]chunk.ID{{Track: 1}}))
	require.NoError(t, err)
	require.NoError(t, h.Order(&duty.Order{Seq: duty.Seq{Count: 1}}))
	work, _ := h.Work()
	work.Review.Run()
	found := &work.Review.ledger.surplus[0]
	h.Done(nil)
	require.Same(t, found, &h.ledger.surplus[0])
}
