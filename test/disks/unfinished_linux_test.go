package disks

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const restoredInPart = "All the rest is restored"

// A restore into a bucket, from a backup that lacks a chunk, leaves notes that let another take its place.
func TestEachKindOfFileThatAnUnfinishedRestoreWrites(t *testing.T) {
	t.Parallel()
	binary := built(t)
	for _, f := range []fault{hang, fail, fill} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, binary)
			w.backUpTwice()
			w.useBucket()
			require.Contains(t, w.restoreFrom("damaged", "survey"), restoredInPart)
			kinds := w.disk.kindsIn("survey")
			require.Subset(t, kinds, []string{"restore.attempts", "restore.incomplete"})
			node := w.daemons["voter1"]
			for _, kind := range kinds {
				w.useBucket()
				require.NoError(t, os.RemoveAll(w.folder(node.name)))
				for range 2 { // The second meets the first's files.
					w.restoreInPartDespite(node, kind, f)
					require.Contains(t, w.restoreFrom("damaged", node.name), restoredInPart, kind)
				}
				w.run(w.restoring("whole", node.name)...)
				require.Contains(t, w.restoreFrom("whole", node.name), "restore into a new folder", "%s: nothing may replace a whole one", kind)
			}
			node.args = append(node.args, w.voterFlags...)
			defer w.spoil(node.name, "era.*", f)()
			w.start(node)
			w.await(func() error { return readAt(node.name)(w, "film") })
			w.await(node.ready)
			if f != fill { // That file is empty.
				w.await(w.disk.wasMet)
			}
		})
	}
}

// backUpTwice leaves a whole backup, a damaged one, and an origin that has ended.
func (w *town) backUpTwice() {
	w.addVoters(1)
	w.publish("film")
	w.run("backup", "whole")
	w.run("backup", "damaged")
	w.damage(filepath.Join(w.dir, "damaged", "titles"), chunkOf("film", 1))
	w.daemons["voter1"].kill()
}

func (w *town) restoring(backup, folder string) []string {
	return slices.Concat([]string{"restore", backup, "--replace", "--data", w.folder(folder)}, w.voterFlags)
}

// restoreFrom gives what a restore says, and how it ends.
func (w *town) restoreFrom(backup, folder string) string {
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	said, err := w.command(ctx, w.restoring(backup, folder)...).CombinedOutput()
	return fmt.Sprint(string(said), err)
}

// restoreInPartDespite lets a restore wait for a file that hangs. It must then go on, and must name any other fault.
func (w *town) restoreInPartDespite(node *daemon, kind string, f fault) {
	mend := w.spoil(node.name, kind, f)
	defer mend()
	said := make(chan string, 1)
	go func() { said <- w.restoreFrom("damaged", node.name) }()
	w.await(w.disk.wasMet)
	if f == hang {
		mend()
	}
	want := map[fault]string{hang: restoredInPart, fail: "input/output error", fill: "no space left on device"}
	require.Contains(w, <-said, want[f], kind)
}
