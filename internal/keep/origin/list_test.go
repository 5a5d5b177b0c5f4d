package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAnyNodeServesTheListOfWhatMayBeWatched(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		lookUpList := func() title.Hash {
			lookup, err := lookUp(t.Context(), c.Authority.Bundle, c.Client(c.Authority.Bundle, 0), originapi.ListName)
			require.NoError(t, err)
			return lookup.Manifest
		}
		namesIn := func(digest title.Hash, node int) (names []string) {
			encoded, err := c.Client(c.Authority.Bundle, node).Blob(t.Context(), digest)
			require.NoError(t, err)
			list, err := originapi.DecodeList(encoded)
			require.NoError(t, err)
			for _, listed := range list {
				require.Positive(t, listed.Seconds)
				names = append(names, listed.Name)
			}
			return names
		}
		require.Empty(t, namesIn(lookUpList(), 1))

		publish(c, "gone", 1)
		publish(c, "quiet", 2)
		hit, objects := origintest.Draft("the hit", 3, 8, 5000)
		require.NoError(t, c.Operator.Upload(t.Context(), objects))
		_, err := c.Operator.Commit(t.Context(), hit, 1000)
		require.NoError(t, err)
		before := lookUpList()
		_, err = c.Operator.Withdraw(t.Context(), "gone")
		require.NoError(t, err)

		require.Equal(t, []string{"the hit", "quiet"}, namesIn(lookUpList(), 2))
		require.Equal(t, []string{"the hit", "gone", "quiet"}, namesIn(before, 0), "a list outlasts the next change")

		changeover := time.Now().Add(2 * time.Second)
		for name, licence := range map[string]originapi.Licence{"ending": {Until: &changeover}, "beginning": {From: &changeover}} {
			draft := origintest.DraftOf(name, objects)
			_, err = c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: name}, Licence: licence})
			require.NoError(t, err)
		}
		names := namesIn(lookUpList(), 0)
		if time.Now().Before(changeover) {
			require.Equal(t, []string{"the hit", "quiet", "ending"}, names)
		}
		time.Sleep(time.Until(changeover))
		require.Equal(t, []string{"the hit", "quiet", "beginning"}, namesIn(lookUpList(), 0))
	})
}
