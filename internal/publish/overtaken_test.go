package publish

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// lateOrigin does something else before its first claim.
type lateOrigin struct {
	*originapi.Client
	meanwhile func()
}

func (o lateOrigin) Claim(ctx context.Context, claim originapi.Claim) (originapi.Claimed, error) {
	o.meanwhile()
	return o.Client.Claim(ctx, claim)
}

// onceAllAreInHand waits for the first three titles to get that far. One that lagged could be settled in between the
// other's changes, and rightly be found done.
func onceAllAreInHand(meanwhile func()) func() {
	var arrived atomic.Int32
	all := make(chan struct{})
	return func() {
		if arrived.Add(1) == 3 {
			close(all)
		}
		<-all
		meanwhile()
	}
}

func TestAPausedPublisherUndoesNothing(t *testing.T) {
	t.Parallel()
	for when, paused := range map[string]func(*originapi.Client, func()) Catalogue{
		"before its commits": func(c *originapi.Client, meanwhile func()) Catalogue {
			return pausedOrigin{c, onceAllAreInHand(meanwhile)}
		},
		"before its claims": func(c *originapi.Client, meanwhile func()) Catalogue { return lateOrigin{c, meanwhile} },
	} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			c, ctx := origintest.Start(t, 1, nil), t.Context()
			items, _, err := Items(night(t, 5))
			require.NoError(t, err)
			var want []originapi.Title
			meanwhile := sync.OnceFunc(func() {
				for _, item := range items {
					_, err := Publisher{Origin: c.Operator}.Publish(ctx, item)
					assert.NoError(t, err)
				}
				c.Publish(origintest.Draft("0", 1, 2, 100))
				_, withdrawErr := c.Operator.Withdraw(ctx, "1")
				_, againErr := c.Operator.Withdraw(ctx, "2")
				_, purgeErr := c.Operator.Purge(ctx, "2")
				var err error
				want, err = c.Operator.Titles(ctx)
				for _, err := range []error{withdrawErr, againErr, purgeErr, err} {
					assert.NoError(t, err)
				}
			})
			outcomes := map[string]error{}
			err = Publisher{Origin: paused(c.Operator, meanwhile)}.Release(ctx, items, func(item Item, _ Result, err error) { outcomes[item.Name] = err })
			require.NoError(t, err)
			require.Equal(t, map[string]error{"0": errOvertaken, "1": errOvertaken, "2": errOvertaken, "3": nil, "4": nil}, outcomes)
			titles, err := c.Operator.Titles(ctx)
			require.NoError(t, err)
			require.Equal(t, want, titles)
		})
	}
}

func TestAListThatIsRunAgainLeavesATakedownDown(t *testing.T) {
	t.Parallel()
	for _, titles := range []int{1, 3} {
		c, list := origintest.Start(t, 1, nil), night(t, titles)
		_, _, err := release(t, Publisher{Origin: c.Operator}, list)
		require.NoError(t, err)
		for _, takeDown := range []func(context.Context, string) (originapi.Title, error){c.Operator.Withdraw, c.Operator.Purge} {
			down, err := takeDown(t.Context(), "0")
			require.NoError(t, err)
			results, failures, err := release(t, Publisher{Origin: c.Operator, BringBack: []string{"1"}}, list)
			require.NoError(t, err)
			require.ErrorIs(t, failures["0"], ErrTakenDown)
			require.Len(t, results, titles-1)
			entry, err := c.Operator.Title(t.Context(), "0")
			require.NoError(t, err)
			require.Equal(t, down.Changes, entry.Changes)
		}
		results, _, err := release(t, Publisher{Origin: c.Operator, BringBack: []string{"0"}}, list)
		require.NoError(t, err)
		require.EqualValues(t, 2, results["0"].Version)
	}
}
