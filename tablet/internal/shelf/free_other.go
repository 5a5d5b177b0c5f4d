//go:build !linux

package shelf

// FreeBytes can't tell here.
func FreeBytes(string) (bytes int64, isKnown bool) { return 0, false }
