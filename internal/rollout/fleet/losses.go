package fleet

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/rollout"
)

// pathLosses gives another node the chunks that this one lacks. queryHave has the digest of those that it was last given.
const pathLosses, queryHave = "/peer/v1/lost-chunks", "have"

const (
	lossesEvery, lossesWait = time.Second, 2 * time.Second
	// A lost chunk takes 9 bytes, so maxLossesBytes is more than the largest catalogue's. They must come at leastLossesRate.
	maxLossesBytes, leastLossesRate = 1 << 30, 1 << 20
)

// followLosses has the node's access points told what the origin lacks.
func (n *node) followLosses(ctx context.Context) {
	var told rollout.Losses
	theirs := make([]duty.Losses, len(n.host.Peers))
	for running := true; running; running = pause.For(ctx, lossesEvery) {
		told = told.Updated(now(), n.host.Era, n.originsLosses(ctx, theirs))
		n.hub.setLosses(told)
	}
}

// originsLosses asks the other nodes too, since one that is still copying may lack far more, or not know for hours.
// theirs has each voter's last answer.
func (n *node) originsLosses(ctx context.Context, theirs []duty.Losses) duty.Losses {
	losses := n.host.Losses()
	if losses.None() {
		clear(theirs)
		return losses
	}
	var asking sync.WaitGroup
	for i, other := range n.host.Peers {
		if other == n.host.Self {
			theirs[i].Unknown = true
		} else {
			asking.Go(func() { theirs[i] = n.lossesAt(ctx, other.Name, theirs[i]) })
		}
	}
	asking.Wait()
	for _, told := range theirs {
		losses = losses.SharedWith(told)
	}
	return losses
}

// lossesAt gives unknown ones for a node that does not answer.
func (n *node) lossesAt(ctx context.Context, name string, last duty.Losses) duty.Losses {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := time.AfterFunc(lossesWait, cancel)
	defer giveUp.Stop()
	unknown := duty.Losses{Unknown: true}
	url := n.host.URLOf(name) + pathLosses + "?" + queryHave + "=" + versionOf(last)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return unknown
	}
	answer, err := n.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return unknown
	}
	giveUp.Reset(lossesWait + time.Duration(answer.ContentLength/leastLossesRate)*time.Second)
	var losses *duty.Losses
	err = wire.CBOR.Decode(answer, maxLossesBytes, &losses)
	switch {
	case err != nil:
		return unknown
	case losses == nil:
		return last
	}
	return *losses
}

// versionOf tells a node's losses from the same without marks, which it gave before its upgrade.
func versionOf(losses duty.Losses) string {
	return strconv.FormatUint(losses.Digest(), 16) + "-" + strconv.Itoa(len(losses.Marks))
}

// serveLosses gives nil to a node that has them already. One of aa21c153 names none, and takes no marks.
func (n *node) serveLosses(r *http.Request) (*duty.Losses, error) {
	losses := n.host.Losses()
	switch r.URL.Query().Get(queryHave) {
	case "":
		return new(losses.WithoutMarks()), nil
	case versionOf(losses):
		return nil, nil //nolint:nilnil // There is no news.
	}
	return &losses, nil
}

// setLosses leaves the orders to each access point's next beat, which spreads them out.
func (o *hub) setLosses(losses rollout.Losses) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.desk.SetLosses(losses)
}
