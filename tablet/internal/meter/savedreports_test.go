package meter

import (
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

func TestAStopKeepsTheReportsThatTheLeaderHasNotConfirmed(t *testing.T) {
	store, r := spool.New(t.TempDir(), nil), newRide()
	r.CountRefusal()
	taken := r.giveTo(7)
	r.save(store, Situation{})

	r = newRide()
	r.recall(store)
	r.CountRefusal()
	require.NotEqual(t, taken.ID, r.giveTo(7).ID, "news goes first")
	again := r.giveTo(7)
	require.NotNil(t, again)
	require.Equal(t, taken.ID, again.ID)
}

// fullDisk has room for a file only once the tablet has given up some that it held.
func fullDisk(t *testing.T) *spool.Store {
	t.Helper()
	store := spool.New(t.TempDir(), func() bool { return false })
	tasks := task.NewGroup()
	tasks.Stop()
	holdRoom(tasks.Life, store)
	held, err := os.Stat(store.Path(roomFile))
	require.NoError(t, err)
	store.WriteFile = func(path string, b []byte, mode fs.FileMode) error {
		if _, err := os.Stat(store.Path(roomFile)); err == nil || int64(len(b)) > held.Size() {
			return syscall.ENOSPC
		}
		return os.WriteFile(path, b, mode)
	}
	return store
}

func TestAStopOnAFullDiskKeepsAFullOutbox(t *testing.T) {
	store, r := fullDisk(t), newRide()
	for range mostKept {
		for ap := range int32(experience.MaxPasses) {
			r.Joined(ap, nil)
			r.CountRefusal()
			r.pass(2*sameSeconds, 1, true, true)
		}
		r.giveTo(7)
	}
	r.save(store, Situation{})

	r = newRide()
	r.recall(store)
	require.Len(t, r.outbox.reports, mostKept)
}
