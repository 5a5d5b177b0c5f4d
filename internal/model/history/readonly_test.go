package history

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/boot"
)

// lockableFile is on a disk that may be read-only.
type lockableFile struct {
	*os.File
	isReadOnly bool
}

func (f *lockableFile) Write(p []byte) (int, error) {
	if f.isReadOnly {
		return 0, syscall.EROFS
	}
	return f.File.Write(p)
}

func (f *lockableFile) Truncate(size int64) error {
	if f.isReadOnly {
		return syscall.EROFS
	}
	return f.File.Truncate(size)
}

// loseARecord leaves the disk read-only.
func loseARecord(t *testing.T) (*Writer, *lockableFile) {
	created, err := os.Create(filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	file := &lockableFile{File: created}
	w, err := begin(file)
	require.NoError(t, err)
	t.Cleanup(func() { require.ErrorIs(t, w.Close(), syscall.EROFS) })
	file.isReadOnly = true
	w.Record(Event{Kind: Stored})
	return w, file
}

func TestALossIsMarkedOnceTheDiskTakesWritesAgain(t *testing.T) {
	w, file := loseARecord(t)
	file.isReadOnly = false
	w.Record(Event{Kind: Verified})
	require.ErrorContains(t, firstError(t, file.Name()), "lost records")
}

func mayLackRecords(t *testing.T, path string, edit func(string) string) bool {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	r := NewReader(strings.NewReader(edit(string(text))))
	for err == nil {
		_, err = r.Next()
	}
	require.ErrorIs(t, err, io.EOF)
	return r.MayLackRecords()
}

func asItIs(text string) string { return text }

func afterAPowerCut(text string) string { return strings.ReplaceAll(text, boot.ID(), "another") }

func TestAHistoryOnADiskThatStaysReadOnlyIsInDoubt(t *testing.T) {
	_, file := loseARecord(t)
	require.True(t, mayLackRecords(t, file.Name(), asItIs))
}

func TestARunThatNeverClosedIsWholeOnlyOnTheMachineThatHasStayedUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	first, err := Append(path)
	require.NoError(t, err)
	require.NoError(t, first.Close())
	require.False(t, mayLackRecords(t, path, afterAPowerCut), "it was stopped in order")

	killed, err := Append(path)
	require.NoError(t, err)
	defer killed.file.Close()
	defer killed.file.note.remove()
	killed.Record(Event{Kind: Stored})
	require.False(t, mayLackRecords(t, path, asItIs))
	require.True(t, mayLackRecords(t, path, afterAPowerCut))

	last, err := Append(path)
	require.NoError(t, err)
	require.NoError(t, last.Close())
	require.False(t, mayLackRecords(t, path, asItIs))
	require.True(t, mayLackRecords(t, path, afterAPowerCut), "a later run doesn't vouch for it")
}

func TestAHistoryIsInDoubtIfItsRunCouldLeaveNoNote(t *testing.T) {
	defer func(was string) { notesFolder = was }(notesFolder)
	notesFolder = filepath.Join(t.TempDir(), "absent")
	_, file := loseARecord(t)
	require.True(t, mayLackRecords(t, file.Name(), asItIs))
}

func TestAHistoryIsInDoubtIfItsNoteWasTidiedAway(t *testing.T) {
	w, file := loseARecord(t)
	require.NoError(t, os.Remove(w.file.note.file.Name()))
	require.True(t, mayLackRecords(t, file.Name(), asItIs))
}

func TestARunWithNeitherANameNorAClosingLineIsInDoubt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(path, []byte(`{"roadside_history":1}`), 0o600))
	require.True(t, mayLackRecords(t, path, asItIs))
}
