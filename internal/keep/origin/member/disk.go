package member

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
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

// diskWatch finds a disk that hangs.
type diskWatch struct {
	dir    string
	disk   *diskcall.Timer
	folder folder
	log    *slog.Logger
}

func (d *diskWatch) diskHangs() bool { return d.disk.Longest() > hangWait }

// watchDisk logs each time that the disk begins to hang.
func (d *diskWatch) watchDisk(ctx context.Context) {
	hung := false
	for pause.For(ctx, beatEvery) {
		hangs := d.diskHangs()
		if hangs && !hung {
			d.log.Error("this node counts as absent", "error", errDiskHangs, "folder", d.dir)
		}
		hung = hangs
	}
}

// tryDisk reads and writes, and changes no file. An error is an answer too, so it gives none.
func (d *diskWatch) tryDisk() {
	defer d.disk.Begin()()
	_, _ = d.folder.read()
	_ = os.Chtimes(d.dir, time.Time{}, time.Now())
	_ = durable.SyncDir(d.dir)
}

// serveDisk answers once the disk has, or once this node counts as absent since it has not.
func (d *diskWatch) serveDisk(r *http.Request) (struct{}, error) {
	tried := make(chan struct{})
	go func() {
		defer close(tried)
		d.tryDisk()
	}()
	for !d.diskHangs() {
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
func (s *surveyor) surveyTried(ctx context.Context, tried map[string]bool) admit.View {
	for {
		v := s.survey(ctx, false)
		var untried []peer.Peer
		for _, node := range v.Heard {
			if !tried[node.Name] {
				untried = append(untried, s.named(node.Name))
			}
		}
		if len(untried) == 0 {
			return v
		}
		answers := peer.Ask(untried, func(node peer.Peer) (struct{}, error) {
			ctx, cancel := context.WithTimeout(ctx, diskWait)
			defer cancel()
			return peer.Call[struct{}](ctx, s.group, node, pathDisk, nil)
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
