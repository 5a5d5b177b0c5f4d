package ap

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/stock"
)

func TestOnlyOpenFilmsAreSentForAStock(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, placed := filledAhead(o)
		unplaced := o.publish("b", 1, 2, 1000)
		o.closed.Store(unplaced.id, true)
		v := s.visit(1, nil)
		for _, f := range []film{placed, unplaced} {
			_, err := v.ask(stock.Request(f.chunk(0)))
			require.True(t, refused(err), "got %v", err)
			o.closed.Delete(f.id)
			eventually(t, func() bool {
				delivery, err := v.ask(stock.Request(f.chunk(0)))
				if err != nil {
					return false
				}
				defer delivery.Close()
				b, err := io.ReadAll(delivery)
				return err == nil && len(b) == 1000
			})
		}
	})
}
