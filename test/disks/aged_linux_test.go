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
	w.restart(w.daemons["voter1"])
	w.awaitKinds("voter1", "scrub.titles", "lost.titles", "verdicts.titles", "index/*.sst")
}

// ageBlobs gives it such notes of the other shelf.
func (w *town) ageBlobs() {
	for range 12 { // A scrub reads eight at once, and notes its place only after it has had to wait.
		w.forecast()
	}
	w.loseBlobs()
	w.awaitKinds("voter1", "scrub.blobs", "lost.blobs", "verdicts.blobs")
}

func (w *town) awaitKinds(folder string, kinds ...string) {
	w.await(func() error {
		for _, kind := range kinds {
			if !slices.Contains(w.disk.kindsIn(folder), kind) {
				return fmt.Errorf("%s has written no %s", folder, kind)
			}
		}
		return nil
	})
}

func (w *town) restart(d *daemon) {
	w.stop(d)
	w.start(d)
	w.await(d.ready)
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
		w.awaitLoss(func() {
			w.damage(w.folder("voter*/titles"), chunkOf(film, i))
			_ = readAt("voter1")(w, film) // It need not wait for its scrub.
		})
	}
}

// forecast has the origin store one new blob.
func (w *town) forecast() { w.run("forecast", "film0", "100") }

// loseBlobs is loseChunks for two forecasts that have been replaced. Nothing reads those but the scrub, so the leader writes neither off.
func (w *town) loseBlobs() {
	doomed := [][]byte{w.newBlobsEnd(), w.newBlobsEnd()}
	w.forecast()
	for _, end := range doomed {
		w.awaitLoss(func() { w.damage(w.folder("voter*/blobs"), end) })
	}
}

// newBlobsEnd stores a blob, and gives its last bytes, which no other has.
func (w *town) newBlobsEnd() []byte {
	before := w.packsEnds()
	w.forecast()
	added := slices.DeleteFunc(w.packsEnds(), func(end string) bool { return slices.Contains(before, end) })
	require.NotEmpty(w, added)
	return []byte(added[0])
}

func (w *town) packsEnds() (ends []string) {
	const length = 32
	for _, pack := range w.packsIn(w.folder("voter*/blobs")) {
		data, err := os.ReadFile(pack)
		require.NoError(w, err)
		ends = append(ends, string(data[len(data)-length:]))
	}
	return ends
}

func (w *town) awaitLoss(damage func()) {
	w.losses++
	w.await(func() error {
		damage()
		if missing := w.firstVoter().Missing; missing < w.losses {
			return fmt.Errorf("it counts %d lost objects of %d", missing, w.losses)
		}
		return nil
	})
}

func (w *town) firstVoter() originapi.Node {
	var nodes []originapi.Node
	require.NoError(w, json.Unmarshal([]byte(w.run("nodes", "--json")), &nodes))
	return nodes[0]
}

func (w *town) packsIn(shelves string) []string {
	packs, err := filepath.Glob(filepath.Join(shelves, "*.pack"))
	require.NoError(w, err)
	return packs
}

func (w *town) damage(shelves string, object []byte) {
	for _, pack := range w.packsIn(shelves) {
		data, _ := os.ReadFile(pack) // A sweep may have taken it.
		at := bytes.Index(data, object)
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
