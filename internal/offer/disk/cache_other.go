//go:build !linux

package disk

// Uncache does nothing here, so the system may still answer from memory.
func (f *realFile) Uncache() {}

// ReadAhead leaves that to the system.
func (f *realFile) ReadAhead(int64, int64) {}
