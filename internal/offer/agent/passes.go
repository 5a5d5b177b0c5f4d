package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
)

// saveTimeEvery, in seconds, is how far the saved time may be behind the last that was heard.
const saveTimeEvery = 3600

// Passes is what an access point judges passes by, beside the list of what is withheld: the origin's time and terms.
type Passes struct {
	// isForeign is set while the node that was last heard is another cluster's.
	isForeign atomic.Bool

	first *firstNews
	heard atomic.Pointer[heardTerms]
	// recalled has the origin's time as it was saved before this start.
	recalled heardTerms
	timePath string
	saver    *durable.Saver

	// hearing guards isStreamed, and each change of heard.
	hearing sync.Mutex
	// isStreamed is set while heard is the word of an open stream.
	isStreamed bool
}

type heardTerms struct {
	originapi.PassTerms
	at time.Time
}

// current carries their time on by the monotonic clock.
func (h heardTerms) current() originapi.PassTerms {
	h.Now += int64(time.Since(h.at) / time.Second)
	return h.PassTerms
}

// LoadPasses recalls what was saved in a folder.
func LoadPasses(dir string, log *slog.Logger) *Passes {
	p := &Passes{timePath: filepath.Join(dir, "time")}
	p.saver = durable.NewSaver(p.saveTime, func(err error) { log.Warn("the origin's time can't be saved yet", "error", err) })
	p.first = newFirstNews()
	p.recalled.at = time.Now()
	packed, err := diskcall.ReadRequired(p.timePath)
	if err == nil {
		_ = fleetapi.Unpack(packed, &p.recalled.Now) // Without it there is the machine's own clock.
	}
	return p
}

// Terms gives the origin's last. Until some have come it gives only a time: this clock's, or the saved one if that is later.
func (p *Passes) Terms() (terms originapi.PassTerms, wereHeard bool) {
	heard := p.heard.Load()
	if heard == nil {
		return originapi.PassTerms{Now: max(time.Now().Unix(), p.recalled.current().Now)}, false
	}
	return heard.current(), true
}

// hear does nothing for a nil Passes.
func (p *Passes) hear(news *fleetapi.News, from source) {
	if p == nil || news.Passes == nil {
		return
	}
	p.hearing.Lock()
	defer p.hearing.Unlock()
	before := p.heard.Load()
	switch {
	case from == fromStream:
		p.isStreamed = true
	case p.isStreamed, from == fromAnyNode && before != nil:
		return
	}
	p.heard.Store(&heardTerms{*news.Passes, time.Now()})
	if before == nil || before.Now/saveTimeEvery != news.Passes.Now/saveTimeEvery {
		p.saver.Changed()
	}
}

// forgetStream does nothing for a nil Passes.
func (p *Passes) forgetStream() {
	if p == nil {
		return
	}
	p.hearing.Lock()
	defer p.hearing.Unlock()
	p.isStreamed = false
}

func (p *Passes) saveTime() error {
	packed, err := fleetapi.Pack(p.heard.Load().current().Now)
	if err != nil {
		return err
	}
	return durable.WriteFile(p.timePath, packed, 0o600)
}

// noteCluster does nothing for a nil Passes.
func (p *Passes) noteCluster(isOurs bool) {
	if p != nil {
		p.isForeign.Store(!isOurs)
	}
}

// CheckCluster fails while the origin is another cluster's. The access point does not know whom that one has revoked,
// and so must ask it nothing for a tablet.
func (p *Passes) CheckCluster() error {
	if p.isForeign.Load() {
		return errOtherCluster
	}
	return nil
}

// Save keeps the file up with the origin's time, until ctx ends.
func (p *Passes) Save(ctx context.Context) { p.saver.Run(ctx) }
