package trace_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/trace"
)

func sample(t testing.TB) []byte {
	t.Helper()
	dir := t.TempDir()
	w, err := trace.Create(dir, "ap0")
	require.NoError(t, err)
	w.Add(trace.Entry{Arrival: &trace.Arrival{}})
	w.Add(trace.Entry{Fault: "kill"})
	require.NoError(t, w.Close())
	paths, err := filepath.Glob(filepath.Join(dir, "ap0*"+trace.Extension))
	require.NoError(t, err)
	text, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return text
}

func read(t *testing.T, text []byte) (entries []trace.Entry, err error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "sample")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	err = trace.Read(path, func(e *trace.Entry) { entries = append(entries, *e) })
	return entries, err
}

func TestAKillLosesOnlyTheEntryThatItCutShort(t *testing.T) {
	text := sample(t)
	entries, err := read(t, text)
	require.NoError(t, err)
	require.Equal(t, []trace.Entry{{Arrival: &trace.Arrival{}}, {Fault: "kill"}}, entries)

	entries, err = read(t, text[:len(text)-2])
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestANewerFormatIsRefused(t *testing.T) {
	_, err := read(t, []byte("roadside trace 2\n"))
	require.ErrorContains(t, err, "this version")
}

func FuzzRead(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, text []byte) {
		entries, _ := read(t, text)
		require.LessOrEqual(t, len(entries), len(text))
	})
}
