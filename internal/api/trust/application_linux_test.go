package trust

import (
	"encoding/binary"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A folder is opened only to be synced. Without that a power cut brings the key back, and the next enrolment takes it up.
func TestTheEndOfAnApplicationIsSynced(t *testing.T) {
	dir := t.TempDir()
	application, err := Apply(filepath.Join(dir, "ana.pem"), NewToken())
	require.NoError(t, err)
	watch, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	require.NoError(t, err)
	defer syscall.Close(watch)
	_, err = syscall.InotifyAddWatch(watch, dir, syscall.IN_DELETE|syscall.IN_OPEN)
	require.NoError(t, err)

	application.End()

	events := make([]byte, 4096)
	size, err := syscall.Read(watch, events)
	require.NoError(t, err)
	var masks []uint32
	for rest := events[:size]; len(rest) > 0; {
		var event struct{ Watch, Mask, Cookie, NameBytes uint32 }
		read, err := binary.Decode(rest, binary.NativeEndian, &event)
		require.NoError(t, err)
		masks = append(masks, event.Mask)
		rest = rest[read+int(event.NameBytes):]
	}
	require.Equal(t, []uint32{syscall.IN_DELETE, syscall.IN_OPEN | syscall.IN_ISDIR}, masks)
}
