package member

import (
	"context"
	"net/http"
	"os"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const pathDisk = "/peer/v1/disk"

// hangWait is far longer than a loaded disk takes over one small file.
const hangWait = 5 * time.Second

// diskWait lets another node find out that its disk hangs, and say so.
const diskWait = hangWait + answerWait

// A node whose disk hangs can't show its log to one that starts. If it went on reporting from memory, the
// other two would never pair, and neither could restart. So it counts as absent for both.
var errDiskHangs = wire.Errorf(http.StatusServiceUnavailable, "this node's disk does not answer")

func (m *Member) diskHangs() bool { return m.disk.Longest() > hangWait }

// watchDisk logs each time that the disk begins to hang.
func (m *Member) watchDisk(ctx context.Context) {
	hung := false
	for pause.For(ctx, beatEvery) {
		hangs := m.diskHangs()
		if hangs && !hung {
			m.Log.Error("this node counts as absent", "error", errDiskHangs, "folder", m.Dir)
		}
		hung = hangs
	}
}

// tryDisk reads and writes, and changes no file. An error is an answer too, so it gives none.
func (m *Member) tryDisk() {
	defer m.disk.Begin()()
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
	for !m.diskHangs() {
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

// surveyTried gives a survey that hears only nodes whose disks have answered, since any other may be reporting from
// memory. Tried has their names, and gains those that answer now.
func (m *Member) surveyTried(ctx context.Context, tried map[string]bool) admit.View {
	for {
		v := m.survey(ctx, false)
		var untried []peer.Peer
		for _, node := range v.Heard {
			if !tried[node.Name] {
				untried = append(untried, m.named(node.Name))
			}
		}
		if len(untried) == 0 {
			return v
		}
		answers := peer.Ask(untried, func(node peer.Peer) (struct{}, error) {
			ctx, cancel := context.WithTimeout(ctx, diskWait)
			defer cancel()
			return peer.Call[struct{}](ctx, m.Group, node, pathDisk, nil)
		})
		for range untried {
			answer := <-answers
			tried[answer.From.Name] = answer.Err == nil
			if answer.Err != nil {
				pause.For(ctx, retryPause)
			}
		}
	}
}
