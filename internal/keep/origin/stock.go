package origin

import (
	"context"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// A StockSource has the list that tablets' stocks follow. Both its methods give nil bytes if there is none.
type StockSource interface {
	// Current may first ask the leader, and Latest never does.
	Current(context.Context) (digest title.Hash, encoded []byte)
	Latest() (digest title.Hash, encoded []byte)
}

// nameStockList completes the answer to a look-up of originapi.StockName.
func (s *lookupServer) nameStockList(ctx context.Context, lookup *originapi.Lookup) {
	if s.hooks.Stock == nil {
		return
	}
	digest, encoded := s.hooks.Stock.Current(ctx)
	if encoded != nil {
		lookup.State, lookup.Manifest = originapi.Live, digest
	}
}

// findStockList gives nil unless the digest is the latest list's.
func (s *objectServer) findStockList(digest title.Hash) []byte {
	if s.hooks.Stock == nil {
		return nil
	}
	latest, encoded := s.hooks.Stock.Latest()
	if latest != digest {
		return nil
	}
	return encoded
}
