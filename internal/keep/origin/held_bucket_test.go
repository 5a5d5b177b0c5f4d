package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
)

func TestAHeldFilmKeepsItsPackInABucketUnderAnOutsideEtcd(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	site, saved := enrolListSite(t, c, "quay"), t.TempDir()
	film := publishLong(c, "film", 1)
	save(t, c, saved)
	publishLong(c, "film", 2)
	_, err := c.Operator.Purge(t.Context(), "film")
	require.NoError(t, err)
	site.meet()

	c.Stop(0)
	c.Configs[0].Dir, c.Configs[0].Etcd = t.TempDir(), outsideEtcd(t)
	_, err = origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Restore(t.Context(), saved, "")
	require.NoError(t, err)
	c.StartAll()
	site.meet()
	purgeRoutinely(t, c)
	awaitKeys(c, bucket, 1, 1)
	requireHeld(t, c, heldAs{"film": originapi.HeldReplaced})
	letBack(t, c, "film")
	purgeRoutinely(t, c)
	awaitKeys(c, bucket, 1, 1)
	c.Stop(0)
	c.StartAll()
	requirePlays(t, c, "film", film)
}
