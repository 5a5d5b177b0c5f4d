package disks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoneNodeServesWhileItsIndexHangsAtItsStart(t *testing.T) {
	t.Parallel()
	const wait = 15 * time.Second
	w := newTown(t, built(t))
	w.addVoters(1)
	w.publish("before")
	node := w.daemons["voter1"]
	node.kill()
	mend := w.disk.spoil(node, "index/MANIFEST-*", hang)
	defer mend()
	began := time.Now()
	w.start(node)
	w.await(func() error { return readAt(node.name)(w, "before") })
	require.Less(t, time.Since(began), wait)
	w.publish("meanwhile")
	require.Positive(t, mend(), "the start reads the index")

	require.Eventually(t, func() bool { return w.firstVoter().Healed }, patience, 200*time.Millisecond)
	require.NoError(t, readAt(node.name)(w, "before"))
	require.NoError(t, readAt(node.name)(w, "meanwhile"))
	w.stop(node)
	require.Contains(t, w.disk.kindsIn(node.name), "index/*.sst", "it has gone back to the index on disk")
}
