package ap

import (
	"sync/atomic"
	"testing"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
)

// Each new order has the whole share reviewed, which takes up to half a second for a very large one. Here a small
// one's review is held up at its end, where it records the share as verified.
func TestKnownIssueAJoinWaitsForTheReviewOfAShare(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	var reviewing atomic.Bool
	goOn := make(chan struct{})
	defer close(goOn)
	f := o.publish("a", 1, stockChunks, stockBytes)
	part := o.part(duty.Origin, f)
	s := o.site(0, func(c *Config) {
		c.History = func(e history.Event) {
			if e.Kind == history.Verified {
				reviewing.Store(true)
				<-goOn
			}
		}
	})
	v := s.visit(1, o.place(0, 1, part))
	o.order(0, duty.Order{Record: *v.record, Active: part, Pending: part})
	eventually(t, reviewing.Load)
	_, err := v.Hello(t.Context(), apapi.Hello{Tablet: 1})
	known.Bug(t, err == nil, "a join failed while a share was reviewed: %v", err)
}
