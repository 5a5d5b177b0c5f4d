package origin_test

import (
	"net/http"
	"testing"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestANodeDoesNotRunBesideOneOfAReleaseBeforeTheLast(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		c.StartAll()
		c.Stop(0, 2)
		c.Configs[2].WrapHandler = func(next http.Handler) http.Handler {
			old := http.NewServeMux()
			old.Handle("/", next)
			old.Handle("/peer/v1/clock", http.NotFoundHandler())
			return old
		}
		c.Start(2)
		c.Await(func() error {
			return c.Client(c.Authority.Bundle, 2).Call(t.Context(), wire.JSON, http.MethodGet, wire.PathHealth, nil, nil)
		})
		c.Start(0)
		c.Await(func() error {
			return c.Failure(0, "origin3 runs release c202f09c or an earlier one: upgrade it through the fifth release, aa21c153")
		})
	})
}
