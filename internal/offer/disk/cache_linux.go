package disk

import "golang.org/x/sys/unix"

// Uncache drops the whole file's pages, since Linux keeps a large one that a range covers only in part.
func (f *realFile) Uncache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// ReadAhead ends the kernel's own reading ahead, which may be of megabytes, and runs on into other chunks.
func (f *realFile) ReadAhead(off, n int64) {
	f.stopGuessing.Do(func() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) })
	f.reads <- struct{}{}
	defer func() { <-f.reads }()
	_ = unix.Fadvise(int(f.Fd()), off, n, unix.FADV_WILLNEED)
}
