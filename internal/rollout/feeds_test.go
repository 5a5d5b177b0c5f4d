package rollout_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// oneBlob is a store that holds one placement.
type oneBlob []byte

func (b oneBlob) Get(placement.Digest) ([]byte, error) { return b, nil }
func (b oneBlob) Put([]byte) error                     { return nil }

func TestNobodyWaitsForAFeedThatIsSlowOrHasAGap(t *testing.T) {
	s, _ := prepared(t, 100)
	p := s.Pending.Clone()
	p.Shares[7] = p.Shares[7].Without([]chunk.ID{{Track: 1}})
	blob := oneBlob(p.Encode())
	s.State.Pending.Record.Placement, s.State.Pending.Slow = sha256.Sum256(blob), []int32{0, 8, 40}
	loaded, err := rollout.Load(s.State, blob)
	require.NoError(t, err)
	for ap := range int32(100) {
		feeds := loaded.Pending.Feeds(ap, p.Share(ap), 0)
		require.Equal(t, ap <= 1, len(feeds.Peers()) == 0, "only the first that can feed needs the origin")
		for _, peer := range feeds.Peers() {
			require.NotContains(t, []int32{0, 7, 8, 40}, peer)
		}
	}
}
