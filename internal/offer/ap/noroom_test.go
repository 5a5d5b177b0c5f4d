package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
)

// After a restore most disks are full. To hang up on an answer costs the origin a handshake for each try.
func TestAFullDiskAsksForNoChunkThatItCannotStore(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		o.site(0, func(c *Config) { c.Quota = 1e6 })
		held, wanted := o.publish("a", 1, 9, 100_000), o.publish("b", 1, 2, 200_000)
		active, pending := o.part(duty.Origin, held), o.part(duty.Origin, wanted)
		record, before := o.place(0, 1, active), o.chunkGets.Load()
		o.order(0, duty.Order{Record: *record, Active: active, Pending: pending})
		time.Sleep(10 * time.Second)
		require.True(t, o.report(0).Cramped)
		require.Equal(t, before, o.chunkGets.Load())

		o.place(0, 2, pending)
	})
}
