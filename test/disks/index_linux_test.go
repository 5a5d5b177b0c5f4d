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

// Only an orderly stop writes a table in so short a life.
func TestAStopThatCannotSaveItsIndexLosesNothing(t *testing.T) {
	t.Parallel()
	binary := built(t)
	for folder, prepare := range map[string]func(*town){"index": nil, "bucket-index": (*town).useBucket} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			w := newTown(t, binary)
			w.do(prepare)
			w.addVoters(1)
			node := w.daemons["voter1"]
			for _, f := range []fault{fail, fill} {
				w.publish(string(f))
				w.await(func() error { return readAt(node.name)(w, string(f)) })
				w.publish("after-" + string(f)) // It brings a bucket's index up to the first.
				mend := w.disk.spoil(node, folder+"/*.sst", f)
				w.stop(node)
				require.Positive(t, mend(), f)
				w.start(node)
				w.await(func() error { return readAt(node.name)(w, string(f)) })
			}
		})
	}
}
