package disk

import "golang.org/x/sys/unix"

// Uncache drops the whole file's pages, since Linux keeps a large one that a range covers only in part.
func (f *realFile) Uncache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
