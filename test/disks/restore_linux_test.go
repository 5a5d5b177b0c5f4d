package disks

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A restore's files are gone once a node serves, so the trials of a running daemon never meet them.
func TestEachKindOfFileThatARestoreWrites(t *testing.T) {
	t.Parallel()
	w := newTown(t, built(t))
	w.addVoters(1)
	w.publish("film")
	w.forecast()
	w.run("backup", "saved")
	node := w.daemons["voter1"]
	wipe := func() {
		node.kill()
		require.NoError(t, os.RemoveAll(w.folder(node.name)))
	}
	w.run("restore", "saved", "--replace", "--data", w.folder("survey"))
	kinds := w.disk.kindsIn("survey")
	require.Contains(t, kinds, stagedCatalogue)
	t.Log(kinds)
	for _, kind := range kinds {
		for _, f := range []fault{fail, fill} {
			wipe()
			w.restoreDespite(node, kind, f)
			w.start(node)
			w.await(func() error { return readAt(node.name)(w, "film") })
		}
	}
	for _, f := range []fault{fail, hang} {
		wipe()
		w.run("restore", "saved", "--replace", "--data", w.folder(node.name))
		w.startWithoutTheStaged(node, f)
		w.await(func() error { return readAt(node.name)(w, "film") })
		require.Contains(t, w.run("titles"), "film")
	}
}

const stagedCatalogue = "restore.cbor"

// restoreDespite runs a restore again on the mended disk, unless it has done without that kind.
func (w *town) restoreDespite(node *daemon, kind string, f fault) {
	ctx, cancel := context.WithTimeout(w.Context(), answerLimit)
	defer cancel()
	restore := []string{"restore", "saved", "--replace", "--data", w.folder(node.name)}
	mend := w.spoil(node.name, kind, f)
	said, err := w.command(ctx, restore...).CombinedOutput()
	mend()
	require.NoError(w, ctx.Err(), "%s, %s: %s", kind, f, said)
	if err != nil {
		require.False(w, strings.HasPrefix(kind, "index/"), "%s, %s: %s", kind, f, said)
		w.run(restore...)
	}
}

// startWithoutTheStaged must found no empty cluster in place of the restored one.
func (w *town) startWithoutTheStaged(node *daemon, f fault) {
	mend := w.spoil(node.name, stagedCatalogue, f)
	w.start(node)
	w.await(w.disk.wasMet)
	if f == fail {
		require.Eventually(w, func() bool { return isClosed(node.exited) }, answerLimit, 50*time.Millisecond)
	}
	mend()
	if f == fail {
		w.start(node)
	}
}
