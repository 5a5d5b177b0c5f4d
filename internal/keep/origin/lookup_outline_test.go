package origin_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestALookupBringsTheOutlineOnlyOfALiveTitle(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		_, objects := origintest.Draft("any", 1, 1200, 40)
		releaseOf(t, c, "open", objects, originapi.Licence{})
		releaseOf(t, c, "embargoed", objects, from(nextYear))

		for name, isLive := range map[string]bool{"open": true, "embargoed": false, "unknown": false, originapi.ListName: false} {
			answer, body, err := c.Client(c.Authority.Bundle).LookupWithOutline(t.Context(), name, "nonce")
			require.NoError(t, err)
			lookup, err := originapi.OpenLookup(c.Authority.Bundle, answer, name, "nonce")
			require.NoError(t, err)
			require.Equal(t, isLive, body != nil, name)
			if isLive {
				outline, err := io.ReadAll(body)
				require.NoError(t, err)
				require.NoError(t, body.Close())
				require.True(t, title.IsOutlineOf(outline, lookup.Manifest))
			}
		}
	})
}
