package mounttest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Inside reports whether this process has mounts of its own. If not, it runs the test in one that has, and the caller returns.
func Inside(t *testing.T) bool {
	const mark = "ROADSIDE_TEST_OWN_MOUNTS"
	if os.Getenv(mark) != "" {
		return true
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), mark+"=1", "TMPDIR="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWUSER,
		Unshareflags: syscall.CLONE_NEWNS,
		UidMappings:  []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings:  []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := child.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return false
}

// Plug mounts an empty disk, and gives the function that detaches it, as hotplug does, even while it is in use.
func Plug(t *testing.T, mountPoint string) (unplug func()) {
	require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, ""))
	t.Cleanup(func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) })
	return func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }
}
