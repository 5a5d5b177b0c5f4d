package index

import (
	"log/slog"
	"time"
)

// startWait is how long a start waits for its saved index.
const startWait = 5 * time.Second

// Late waits for an index that was slow to open. Call it once.
type Late func() (*Index, error)

// OpenOrStandIn gives what open does, with no Late, unless that takes long. It then gives an empty index in memory,
// which the caller uses until Late has returned. So a disk that is only slow keeps no large index in memory for good.
func OpenOrStandIn(open func() (*Index, error)) (*Index, Late, error) {
	var saved *Index
	var failure error
	opened := make(chan struct{})
	go func() {
		defer close(opened)
		saved, failure = open()
	}()
	select {
	case <-opened:
	case <-time.After(startWait):
		standIn, err := Open("")
		if err == nil {
			slog.Warn("the index is slow to open, so one in memory stands in for it")
			return standIn, func() (*Index, error) {
				<-opened
				return saved, failure
			}, nil
		}
		<-opened
	}
	return saved, nil, failure
}
