package tablet

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTwinsTakeTheTimeOfOneSaveAndFailIfEitherDoes(t *testing.T) {
	for failing, want := range map[string]error{"neither": nil, "meter": syscall.EIO, "meter" + twinSuffix: syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			slow := newSpool("spool", nil)
			slow.write = func(path string, _ []byte, _ fs.FileMode) error {
				if filepath.Base(path) == failing {
					return syscall.EIO
				}
				time.Sleep(time.Second)
				return nil
			}
			began := time.Now()
			require.Equal(t, want, slow.keepTwins("meter", 1))
			require.Equal(t, time.Second, time.Since(began))
		})
	}
}
