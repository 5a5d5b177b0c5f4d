package disks

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// After a power cut, the note is all that keeps a title's chunks if a stale majority has lost it.
func TestANodeSyncsItsNoteOfATitleBeforeItListsThat(t *testing.T) {
	t.Parallel()
	w := newTown(t, built(t))
	w.addVoters(1)
	w.publish("film")
	require.Contains(t, w.run("titles"), "film")
	w.disk.mu.Lock()
	defer w.disk.mu.Unlock()
	require.True(t, w.disk.synced["committed.new/*"])
}
