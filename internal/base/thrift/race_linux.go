//go:build race

package thrift

// detectsRaces keeps Go's own system calls, which tell the detector that a read follows the write that it got.
const detectsRaces = true
