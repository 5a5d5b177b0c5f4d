package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

func TestOneWildWordOnCellularFadesWithinMinutes(t *testing.T) {
	s := serve.New(links)
	s.Look(0, 1, bidding.Look{Track: 1, Spent: 1e30}, nil)
	require.Less(t, s.Load(300).Spent, float32(750e3), "one viewer's rate")
}
