package disk

import "golang.org/x/sys/unix"

// Uncache drops the whole file's pages, since Linux keeps a large one that a range covers only in part.
func (f *realFile) Uncache() { f.advise(0, 0, unix.FADV_DONTNEED) }

// ReadAhead ends the kernel's own reading ahead, which may be of megabytes, and runs on into other chunks.
func (f *realFile) ReadAhead(off, n int64) {
	f.stopGuessing.Do(func() { f.advise(0, 0, unix.FADV_RANDOM) })
	f.reads <- struct{}{}
	defer func() { <-f.reads }()
	f.advise(off, n, unix.FADV_WILLNEED)
}

// advise holds the descriptor meanwhile, since a read that was left behind may meet Close.
func (f *realFile) advise(off, n int64, advice int) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), off, n, advice) })
	}
}
