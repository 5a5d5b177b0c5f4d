package bus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

// Twelve of the lowest rung take three quarters of the modem. Twelve separate tablets had 26 of 240 chunks as the last resort.
func TestKnownIssueABoxOnAFullModemTurnsToTheLastResortEarly(t *testing.T) {
	const seats, apart = 12, 26
	inBox(t, seats, func(t *testing.T, s *street, box string) {
		s.radio.lost.Store(true)
		r := s.ride(s.passengers(box, seats), false)
		require.NotZero(t, r.rungs[lastResort-1])
		known.Bug(t, r.rungs[lastResort] <= apart, "%v", r)
	})
}
