package member

import (
	"context"
	"net/http"
	"os"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/wire"
)

const pathDisk = "/peer/v1/disk"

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

// tryDisk reads and writes, and changes no file. An error is an answer too, so it gives none.
func (m *Member) tryDisk() {
	defer m.disk.begin()()
	_, _ = m.folder.read()
	_ = os.Chtimes(m.Dir, time.Time{}, time.Now())
	_ = durable.SyncDir(m.Dir)
}

// serveDisk answers once the disk has, or once this node counts as absent since it has not.
func (m *Member) serveDisk(r *http.Request) (struct{}, error) {
	tried := make(chan struct{})
	go func() {
		defer close(tried)
		m.tryDisk()
	}()
	for !m.disk.hang() {
		select {
		case <-tried:
			return struct{}{}, nil
		case <-r.Context().Done():
			return struct{}{}, r.Context().Err()
		case <-time.After(retryPause):
		}
	}
	return struct{}{}, errDiskHangs
}

// awaitDisks returns once each other node's reports tell whether its disk hangs. Until then one may be answering from memory.
func (m *Member) awaitDisks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hangWait+answerWait)
	defer cancel()
	others := m.Group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (struct{}, error) {
		return peer.Call[struct{}](ctx, m.Group, node, pathDisk, nil)
	})
	for range others {
		<-answers
	}
}
