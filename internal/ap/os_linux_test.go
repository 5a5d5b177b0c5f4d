package ap

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// It is not parallel, since other tests would bring pages back.
func TestSheddingTheProgramFreesItsPages(t *testing.T) {
	self := &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}
	before := megabytes(t, self, "RssFile:")
	require.NoError(t, ShedProgram())
	require.Less(t, megabytes(t, self, "RssFile:"), before-1)
}
