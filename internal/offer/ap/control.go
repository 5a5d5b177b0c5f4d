package ap

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/agent"
)

// eraPoll is how often the origin's era is looked at. It costs one lock, and a restore is rare.
const eraPoll = time.Second

// A controller runs the agent, through which the origin's orders come.
type controller struct {
	*core
	upstream *upstream
	saver    *saver
	station  station
	list     *withhold.Holder
	openness *agent.Openness
	settings *settings
	// busy reports whether any pull or send is under way.
	busy    func() bool
	trouble agent.Trouble
}

// control learns the access point's index if its disk does not have it, and then runs its agent.
func (c *controller) control(ctx context.Context) {
	if c.index() == noIndex {
		index, ok := c.identifyFirst(ctx)
		if !ok {
			return
		}
		c.saver.takeIndex(index)
	}
	for ctx.Err() == nil {
		term, end := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { c.runAgent(term) })
		index, changed := c.awaitOtherIndex(term)
		end()
		running.Wait()
		if changed {
			c.log.Warn("the restored origin has another index for this access point", "index", index)
			c.saver.takeIndex(index)
		}
	}
}

// identifyFirst is identify before there is an agent. Tablets are let in meanwhile, so it follows the list of what is withheld.
func (c *controller) identifyFirst(ctx context.Context) (index int32, ok bool) {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() { agent.FollowAccess(ctx, c.access()) })
	return c.identify(ctx)
}

func (c *controller) seekFirstNews(ctx context.Context) { agent.SeekFirstNews(ctx, c.access()) }

// access gives the part of an agent's Config that says who may be let in.
func (c *controller) access() agent.Config {
	return agent.Config{Origin: c.upstream.origin, List: c.list, Openness: c.openness, Passes: c.upstream.passes, Log: c.log}
}

// identify asks the origin for the index until it answers, or ctx ends.
func (c *controller) identify(ctx context.Context) (index int32, ok bool) {
	for wait := diskRest; ; wait = min(2*wait, 8*diskRest) {
		index, err := agent.Identify(ctx, c.upstream.origin)
		if err == nil {
			c.trouble.Clear()
			return index, true
		}
		if ctx.Err() != nil {
			return 0, false
		}
		refused := c.trouble.Note("", err)
		if wait == diskRest || refused {
			c.log.Warn("waiting for the origin to say who this access point is", "error", err)
		}
		pause.For(ctx, wait/2+rand.N(wait))
	}
}

// awaitOtherIndex asks for the index again at the first order of each era. An access point that was added after
// the backup has to be added again, and its old index may then be another's.
func (c *controller) awaitOtherIndex(ctx context.Context) (index int32, changed bool) {
	known := c.era()
	for pause.For(ctx, pause.Chore(eraPoll)) {
		era := c.era()
		if era != known {
			index, ok := c.identify(ctx)
			if ok && index != c.index() {
				return index, true
			}
		}
		known = era
	}
	return 0, false
}

func (c *controller) runAgent(ctx context.Context) {
	c.station.busy = c.busy
	a := agent.New(agent.Config{
		Origin: c.upstream.origin, Bundle: c.cfg.Credential.Bundle, Index: c.index(), Address: c.cfg.Address, Station: c.station,
		List: c.list, Openness: c.openness, Passes: c.upstream.passes, Settings: c.settings, Trouble: &c.trouble, Log: c.log,
		TableFolder: filepath.Join(c.cfg.Dir, "tables"), Busy: c.busy,
	})
	c.upstream.agent.Store(a)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { c.upstream.followList(ctx, a) })
	a.Run(ctx)
}
