package placement

import "io"

// Yielding gives the same table, but with a call before each read. Long work on it can so give way to other work.
func (f *TableFile) Yielding(yield func()) *TableFile {
	same := *f
	same.stored = io.NewSectionReader(yieldingReader{f.stored, yield}, 0, f.stored.Size())
	return &same
}

type yieldingReader struct {
	io.ReaderAt
	yield func()
}

func (r yieldingReader) ReadAt(p []byte, off int64) (int, error) {
	r.yield()
	return r.ReaderAt.ReadAt(p, off)
}
