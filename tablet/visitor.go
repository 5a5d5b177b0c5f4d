package tablet

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/tablet/internal/link"
)

// aliasLife is how long access points can tell that they are meeting the same tablet.
const aliasLife = time.Hour

// A visitor makes a contact with each access point that the Locator finds, and has what goes from one to the next.
// The engine's lock guards it.
type visitor struct {
	engine  *engine
	alias   bidding.Tablet
	aliased time.Time
	proofs  proofs
	watched []apapi.View // not yet reported
}

// visit stays connected to the access point for as long as the contact lasts.
func (v *visitor) visit(ctx context.Context, c Contact) {
	dialling := apapi.Config{Address: c.Address, Trust: v.engine.cfg.Bundle, Revoked: v.engine.withheld.List.Revokes, Dial: c.Link.Dial, WrapTransport: c.Link.Wrap}
	v.followKeysAt(ctx, dialling)
	apapi.Visit(ctx, dialling, func(client *apapi.Client) {
		if client.Shunned() {
			v.engine.withheld.HearOut(ctx, client, dialling)
		} else {
			v.stay(ctx, c, client)
		}
	})
}

// stay returns when the contact ends or the connection fails.
func (v *visitor) stay(ctx context.Context, c Contact, client *apapi.Client) {
	eng := v.engine
	r := &radio{engine: eng, ap: c.AP, forwards: semaphore.NewWeighted(mostForwards)}
	r.Site = &link.Site{Client: client, Failed: r.callFailed}
	r.Ctx, r.leave = context.WithCancel(ctx)
	defer r.leave()
	r.list = eng.withheld.UseSite(r.Ctx, client)

	r.enter(c.Route)
	if c.AP == Unknown {
		client.Attend(r.Ctx, func() {
			eng.mu.Lock()
			defer eng.mu.Unlock()
			if eng.radio == r {
				r.hello(nil, nil)
			}
		})
		r.leave()
	}
	<-r.Ctx.Done()

	eng.mu.Lock()
	defer eng.mu.Unlock()
	r.lose()
}

// followKeysAt lets the tablet catch up through an access point, for as long as the contact lasts.
func (v *visitor) followKeysAt(ctx context.Context, dialling apapi.Config) {
	eng := v.engine
	source := eng.withheld.HearRefusalsOf(apapi.KeySource(dialling))
	eng.spawn(func() { eng.keys.Follow(ctx, source, trust.Pace{LongestRetry: keysRetry}) })
}

func (v *visitor) renewAlias() {
	if time.Since(v.aliased) > aliasLife {
		v.alias, v.aliased = bidding.Tablet(rand.Uint64()), time.Now()
	}
}

// report queues what was played for the next access point, which passes it on to the planner.
func (v *visitor) report(views ...apapi.View) {
	const most = 32
	v.watched = append(v.watched, views...)
	v.watched = v.watched[max(0, len(v.watched)-most):]
}
