package fleet

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
)

// restPerStream keeps a run of purges to 2,000 further frames a second at a node, which is what a city's heartbeats take.
const restPerStream = 500 * time.Microsecond

// sentTerms is what the writer of a stream remembers having said of passes.
type sentTerms struct {
	terms  originapi.PassTerms
	purges int64
}

// news gives nothing while the terms that were sent still hold.
func (sent *sentTerms) news(host *origin.Host) (*originapi.PassTerms, []originapi.Purge) {
	terms := host.PassTerms()
	purges, next := host.PurgesAfter(sent.purges)
	sameMinute := terms.Now/60 == sent.terms.Now/60
	sameLeases := terms.Leases == sent.terms.Leases && terms.Opened == sent.terms.Opened
	if sameMinute && sameLeases && len(purges) == 0 && terms.Purged == sent.terms.Purged {
		return nil, nil
	}
	*sent = sentTerms{terms, next}
	return &terms, purges
}

// announcePurges tells the access points of each without waiting for their heartbeats, until ctx ends.
func (o *office) announcePurges(ctx context.Context) {
	ledger := o.node.host.Withheld()
	for grown := ledger.Changed(); ; {
		select {
		case <-ctx.Done():
			return
		case <-grown:
		}
		grown = ledger.Changed()
		woken := o.wakeAll()
		pause.For(ctx, time.Duration(woken)*restPerStream)
	}
}

func (o *office) wakeAll() (woken int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.streams {
		s.wake()
	}
	return len(o.streams)
}
