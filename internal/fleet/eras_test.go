package fleet_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/backup"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/origin"
)

func TestAnOriginWhoseEraIsTooLowNamesARemedyThatWorks(t *testing.T) {
	t.Parallel()
	r := roomyTown(t)
	save := func() string {
		dir := t.TempDir()
		_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
		require.NoError(t, err)
		return dir
	}
	restore := func(from, noted string) {
		r.Stop(0)
		r.Configs[0].Dir = t.TempDir()
		note := filepath.Join(t.TempDir(), "origin.pem.era")
		require.NoError(t, os.WriteFile(note, []byte(noted), 0o600))
		refounding := origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle, LastEra: backup.EraNote(note)}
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
	restore(first, "4000000000") // As a fast clock would have it.
	awaitSwitch("4000000001")
	restore(second, "")
	r.await(func(s *fleetapi.Status) bool {
		return strings.Contains(s.Problem, "write 4000000001 into origin.pem.era")
	})
	restore(save(), "4000000001")
	awaitSwitch("4000000002")
}
