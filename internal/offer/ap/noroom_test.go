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

// A neighbour whose viewers leave its fills only their floor reads one chunk for minutes. That keeps its blocks, though it is gone.
func TestRelaysGoOnWhileAChunkThatIsGoneIsStillBeingRead(t *testing.T) {
	const size = 100_000
	for _, gone := range []string{"evicted", "deleted"} {
		t.Run(gone, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, o *testOrigin) {
				s := o.site(0, func(c *Config) { c.Quota = 5 * size })
				placed, next, relayed := o.publish("a", 1, 1, size), o.publish("b", 1, 1, size), o.publish("c", 1, 12, size)
				o.place(0, 1, o.part(duty.Origin, placed))
				v, read := s.visit(1, nil), placed.chunk(0)
				s.knows(relayed)
				relay := func(i int32) {
					b, _, err := v.get(request(relayed.chunk(i), true))
					require.NoError(t, err)
					require.Equal(t, relayed.chunks[i], b)
				}
				relay(0)
				if gone == "evicted" {
					read = relayed.chunk(0)
				}
				reader, err := s.store.Stream(read)
				require.NoError(t, err)
				defer reader.Close()
				o.place(0, 2, o.part(duty.Origin, next))
				eventually(t, func() bool { return s.store.Size(placed.chunk(0)) == 0 })

				began := time.Now()
				for i := int32(1); i < 12; i++ {
					relay(i)
				}
				require.Less(t, time.Since(began), roomWait)
				require.Zero(t, s.store.Size(read))
			})
		})
	}
}
