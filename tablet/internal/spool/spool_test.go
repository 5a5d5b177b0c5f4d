package spool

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
	for failing, want := range map[string]error{"neither": nil, "meter": syscall.EIO, "meter" + TwinSuffix: syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			slow := New("spool", nil)
			slow.WriteFile = func(path string, _ []byte, _ fs.FileMode) error {
				if filepath.Base(path) == failing {
					return syscall.EIO
				}
				time.Sleep(time.Second)
				return nil
			}
			began := time.Now()
			require.Equal(t, want, slow.KeepTwins("meter", 1))
			require.Equal(t, time.Second, time.Since(began))
		})
	}
}

func TestASaveThatHangsFailsAndIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, woken, began := New("spool", nil), make(chan error), time.Now()
		s.WriteFile = func(string, []byte, fs.FileMode) error { return <-woken }
		require.True(t, IsHung(s.Keep("file", 1)))
		require.True(t, IsHung(s.Keep("file", 2)))
		require.Equal(t, fileWriteWait, time.Since(began))
		close(woken)
		s.writes.Wait()
		require.NoError(t, s.Keep("file", 3))
	})
}
