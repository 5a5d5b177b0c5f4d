package trace

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATraceThatLostEntriesIsRefused(t *testing.T) {
	for name, lose := range map[string]func(*Writer){
		"in a flush":      func(w *Writer) { w.Add(Entry{Fault: "kill"}); w.Flush() },
		"in a long entry": func(w *Writer) { w.Add(Entry{Fault: strings.Repeat("x", 1<<16)}) },
	} {
		w, err := Create(t.TempDir(), "ap0")
		require.NoError(t, err)
		w.Add(Entry{Fault: "pause"})
		w.Flush()
		_, refusing := io.Pipe()
		require.NoError(t, refusing.Close())
		w.buffer.Reset(refusing)

		lose(w)
		require.ErrorContains(t, Read(w.file.Name(), func(*Entry) {}), "lost records", name)
		require.ErrorIs(t, w.Close(), io.ErrClosedPipe, name)
	}
}
