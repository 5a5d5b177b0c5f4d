//go:build !linux

package disk

// Uncache does nothing here, so the system may still answer from memory.
func (f *realFile) Uncache() {}
