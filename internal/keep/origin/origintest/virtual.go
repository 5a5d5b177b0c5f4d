package origintest

import (
	"testing"
	"time"
	_ "unsafe" // for go:linkname

	"velmora.example/roadside.git/internal/api/wire/memnet"
)

// etcd's watches wait on this channel, which never closes. A wait on one from outside the test stops virtual time, and
// a nil one never closes either.
//
//go:linkname neverDone go.etcd.io/etcd/client/v3.valCtxCh
var neverDone chan struct{}

func init() { neverDone = nil }

// InVirtualTime is memnet.InVirtualTime for a test with origin nodes. A node can't rejoin with an empty disk there,
// since etcd then dials before it can be given a dialer.
func InVirtualTime(t *testing.T, test func(*testing.T)) {
	// Eras are counted from 2025, and a restore refuses a snapshot whose file is later than the clock. Files have the real time.
	// Noon in mid-month keeps the turn of a day out of all but the longest tests.
	year, month, _ := time.Now().Date()
	start := time.Date(year, month+1, 10, 12, 0, 0, 0, time.UTC)
	memnet.InVirtualTime(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		test(t)
	})
}
