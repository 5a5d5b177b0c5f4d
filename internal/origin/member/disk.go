package member

import (
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/wire"
)

// hangWait is far longer than a loaded disk takes over one small file.
const hangWait = 5 * time.Second

// A node whose disk hangs can't show its log to one that starts. If it went on reporting from memory, the
// other two would never pair, and neither could restart. So it counts as absent for both.
var errDiskHangs = wire.Errorf(http.StatusServiceUnavailable, "this node's disk does not answer")

// diskCalls has the times at which the calls to the disk began that have not returned.
type diskCalls struct{ began sync.Map }

func (d *diskCalls) begin() (end func()) {
	now := new(time.Now())
	d.began.Store(now, nil)
	return func() { d.began.Delete(now) }
}

func (d *diskCalls) hang() bool {
	for began := range d.began.Range {
		if time.Since(*began.(*time.Time)) > hangWait {
			return true
		}
	}
	return false
}
