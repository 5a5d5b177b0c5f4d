//go:build !linux

package shelf

// LacksRoom can't tell here.
func LacksRoom(string, int64) bool { return false }
