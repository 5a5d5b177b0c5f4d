package disks

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
)

// scrubOften has a scrub of a few films take longer than its pause, and so note its place.
func (w *town) scrubOften() { w.voterFlags = []string{"--scrub-pause", "50ms", "--scrub-rate", "0.5"} }

// age gives the first voter the files of a long life: a table in its index, which an orderly stop writes, and notes of losses.
func (w *town) age() {
	w.change()
	w.loseChunks()
	w.change()
	d := w.daemons["voter1"]
	w.stop(d)
	w.start(d)
	w.await(d.ready)
	w.await(func() error {
		for _, kind := range []string{"scrub.titles", "lost.titles", "verdicts.titles", "index/*.sst"} {
			if !slices.Contains(w.disk.kindsIn(d.name), kind) {
				return fmt.Errorf("it has written no %s", kind)
			}
		}
		return nil
	})
}

// hasEnded matches the status of a process whose first thread has ended, or is the only one that the disk keeps.
var hasEnded = regexp.MustCompile(`\(zombie\)|\nThreads:\t1\n`)

// stop returns once a daemon has ended, but for any threads that the disk keeps.
func (w *town) stop(d *daemon) {
	require.NoError(w, syscall.Kill(d.pid, syscall.SIGTERM))
	require.Eventually(w, func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.pid)) // One that has been waited for has none.
		return isClosed(d.exited) || hasEnded.Match(status)
	}, answerLimit, 50*time.Millisecond, "it does not stop")
}

// loseChunks damages every copy of two new chunks in turn. The first voter must count the second, however its note of the first fares.
func (w *town) loseChunks() {
	film := "doomed-" + strings.ToLower(rand.Text())
	w.publish(film)
	for i := range 2 {
		w.losses++
		w.await(func() error {
			w.damage(chunkOf(film, i))
			_ = readAt("voter1")(w, film) // It need not wait for its scrub.
			if missing := w.firstVoter().Missing; missing < w.losses {
				return fmt.Errorf("it counts %d lost chunks of %d", missing, w.losses)
			}
			return nil
		})
	}
}

func (w *town) firstVoter() originapi.Node {
	var nodes []originapi.Node
	require.NoError(w, json.Unmarshal([]byte(w.run("nodes", "--json")), &nodes))
	return nodes[0]
}

func (w *town) damage(chunk []byte) {
	packs, err := filepath.Glob(w.folder("voter*/titles/*.pack"))
	require.NoError(w, err)
	for _, pack := range packs {
		data, _ := os.ReadFile(pack) // A sweep may have taken it.
		at := bytes.Index(data, chunk)
		if at < 0 {
			continue
		}
		file, err := os.OpenFile(pack, os.O_WRONLY, 0)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		require.NoError(w, err)
		_, err = file.WriteAt([]byte("damage"), int64(at))
		require.NoError(w, errors.Join(err, file.Close()))
	}
}

func TestAStopDoesNotWaitForASideFileThatHangs(t *testing.T) {
	t.Parallel()
	binary := built(t)
	for _, kind := range []string{"scrub.titles", "committed.saving", "committed.new/*"} {
		t.Run(strings.ReplaceAll(kind, "/", ":"), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, binary)
			w.scrubOften()
			w.addVoters(1)
			node := w.daemons["voter1"]
			defer w.spoil(node.name, kind, hang)()
			w.await(func() error {
				w.change()
				return w.disk.wasMet()
			})
			w.stop(node)
		})
	}
}
