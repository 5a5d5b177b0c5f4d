package origin_test

import (
	"fmt"
	"strings"
	"testing"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// The voting node that is left keeps the watch alive.
func TestANodeThatOnlyServesRefusesLookupsWhileItFollowsAMinority(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		server, _ := c.AddServer()
		// Each stop moves it on to the next voting node, and so to the first.
		c.Stop(1)
		releaseOf(t, c, "film", objectsOf(1), originapi.Licence{}).requireFirstAnswer(server)
		c.Start(1)
		c.AwaitReady(1)
		c.Stop(2)
		film := releaseOf(t, c, "film", objectsOf(2), originapi.Licence{})
		film.requireFirstAnswer(server)
		c.Stop(1)
		c.Await(func() error {
			_, err := lookUpFilmAt(t, c, server)
			if !strings.Contains(fmt.Sprint(err), "waiting for a voting node") {
				return fmt.Errorf("it was not refused at once: %w", err)
			}
			return nil
		})
		c.Start(1)
		c.Start(2)
		film.requireFirstAnswer(server)
	})
}
