package catalog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAManifestThatHasPausedForTenSecondsIsNoLongerWaitedFor(t *testing.T) {
	for wait, isComing := range map[time.Duration]bool{10*time.Second - 1: true, 10 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			d := &download{cancel: func() {}}
			d.overRadio.silence = time.NewTimer(blobSilence)
			_, err := d.overRadio.Write([]byte("R"))
			require.NoError(t, err)
			all := downloads{open: map[wantedBlob]*download{d.want: d}}
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			_, err = all.await(ctx, d.want, nil)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, isComing, errors.Is(err, errStillComing), wait)
		})
	}
}
