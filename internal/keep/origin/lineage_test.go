package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestANewOriginWithTheSameTitlesIsNotBackedUpOverTheLostOne(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c, nightly, other := etcd.Start(t, 1, nil), t.TempDir(), t.TempDir()
		loseAll := func() {
			c.Stop(0)
			wipe(t, c, 0)
			c.EmptyEtcd()
		}
		requireRefused := func() {
			_, err := backup.Options{Keep: 1}.Save(t.Context(), c.Operator, c.Authority.Bundle, nightly)
			require.ErrorContains(t, err, "founded anew")
		}
		publish(c, "film", 1)
		save(t, c, nightly)
		loseAll()
		c.StartAll()
		publish(c, "film", 1)
		requireRefused()

		save(t, c, other) // A restore gives the new origin a later era than the lost one's.
		loseAll()
		_, err := origin.Restore(t.Context(), other, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.StartAll()
		requireRefused()
		save(t, c, other)
	})
}
