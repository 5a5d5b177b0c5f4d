package fleet_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAnOriginWhoseEraIsTooLowNamesARemedyThatWorks(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := roomyTown(t)
		save := func() string {
			dir := t.TempDir()
			_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
			require.NoError(t, err)
			return dir
		}
		restore := func(from string, era uint32) {
			r.Stop(0)
			r.Configs[0].Dir = t.TempDir()
			refounding := origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle, Era: era}
			_, err := refounding.Restore(t.Context(), from, "")
			require.NoError(t, err)
			r.StartAll()
		}
		awaitSwitch := func(era string) {
			r.await(func(s *fleetapi.Status) bool {
				return s.Settled && s.Fleet.Switched == len(r.sites) && strings.HasPrefix(s.Active.Number, era+".") && s.Problem == ""
			})
		}
		first, second := save(), save()
		restore(first, 4000000001) // As a fast clock would have it.
		awaitSwitch("4000000001")
		restore(second, 0)
		r.await(func(s *fleetapi.Status) bool {
			return strings.Contains(s.Problem, "--era 4000000002")
		})
		restore(save(), 4000000002)
		awaitSwitch("4000000002")
	})
}
