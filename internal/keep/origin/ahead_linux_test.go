package origin_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// revokeBesideAStillMirror returns once the first node refuses the tablet. With no messages of Raft's, its mirror stands still as it does on a disk that hangs.
func revokeBesideAStillMirror(t *testing.T, c *origintest.Cluster, still *atomic.Bool) firstNodesDoor {
	for node := range c.Configs {
		wrap := c.Configs[node].WrapHandler
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
			return wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				caller, _ := trust.Peer(r.TLS)
				ofFirst := node == 0 || caller.Name == "origin1"
				if still.Load() && ofFirst && strings.HasPrefix(r.URL.Path, "/raft") {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			}))
		}
	}
	c.StartAll()
	door := newFirstNodesDoor(t, c)
	require.NoError(t, door.reads[0](door.stolen))
	still.Store(true)
	c.Isolate(0) // This ends the streams that are open.
	door.revoke()
	c.Reconnect()
	c.Await(func() error {
		if door.reads[0](door.stolen) == nil {
			return errors.New("a revoked tablet is served")
		}
		return nil
	})
	return door
}

func TestANodeWhoseMirrorStandsStillRefusesWhomItsPeersRevoke(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		var still atomic.Bool
		door := revokeBesideAStillMirror(t, c, &still)
		door.requireOpenOnlyToTheSound()

		c.Isolate(0)
		door.requireOpenOnlyToTheSound()

		// What the peers told counts for nothing once the mirror has passed it.
		tokens, err := c.Operator.Tokens(t.Context(), trust.RoleTablet, []string{"stolen"})
		require.NoError(t, err)
		found, err := c.Operator.Enrol(t.Context(), c.Authority.Bundle, tokens[0])
		require.NoError(t, err)
		still.Store(false)
		c.Reconnect()
		c.Await(func() error { return door.reads[0](c.Client(found, 0)) })
	})
}

func TestANodeWhoseMirrorStandsStillPassesOnWhatItsPeersRevoke(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		var first atomic.Pointer[origin.Host]
		c.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
			first.Store(host)
			return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
		}
		revokeBesideAStillMirror(t, c, new(atomic.Bool))
		site, corner := withhold.Open(withhold.Config{Bundle: c.Authority.Bundle}), trust.Identity{Role: trust.RoleAP, Name: "corner", Serial: "1"}
		follow := func() { require.NoError(t, site.Take(first.Load().Withheld().After(site.Wants()))) }
		follow()
		require.True(t, site.Revokes(trust.Identity{Role: trust.RoleTablet, Name: "stolen", Serial: "1"}), "the list for its access points lacks a tablet that it refuses itself")

		// A second change follows on, for the access point and for its tablets.
		operator := c.Client(c.Credential(trust.RoleOperator, "second"), 1, 2)
		c.Await(func() error {
			return operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleAP, Name: "corner"})
		})
		c.Await(func() error {
			follow()
			if !site.Revokes(corner) {
				return errors.New("the second revocation is not passed on")
			}
			return nil
		})
		tablet := withhold.Open(withhold.Config{Bundle: c.Authority.Bundle})
		require.NoError(t, tablet.Take(site.After(tablet.Wants())))
		require.True(t, tablet.Revokes(corner))
	})
}
