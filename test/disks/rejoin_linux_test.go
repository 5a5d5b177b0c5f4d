package disks

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeThatRejoinsOnAFailingDiskStaysUpAndSaysWhy(t *testing.T) {
	t.Parallel()
	w := newTown(t, built(t))
	w.addVoters(3)
	w.publish("film")
	node := w.daemons["voter1"]
	node.kill()
	require.NoError(t, os.RemoveAll(w.folder(node.name)))
	mend := w.disk.spoil(node, mappedByEtcd, fail)
	defer mend()
	w.start(node)
	w.await(func() error {
		require.False(t, isClosed(node.exited), "its process has ended")
		said := fmt.Sprint(node.ready())
		if !strings.Contains(said, "its disk fails") {
			return fmt.Errorf("/readyz does not name the disk: %s", said)
		}
		return nil
	})
	mend()
	w.await(node.ready)
	w.await(func() error { return readAt(node.name)(w, "film") })
}
