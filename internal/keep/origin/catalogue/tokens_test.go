package catalogue

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestATokenIsTakenOnlyWithinItsLife(t *testing.T) {
	const day = 24 * time.Hour
	today, unset := time.Date(2027, 1, 6, 9, 0, 0, 0, time.UTC), time.Unix(100, 0)
	for name, c := range map[string]struct {
		issued, now time.Time
		refusal     int
	}{
		"new":                          {today, today, 0},
		"on its last day":              {today, today.Add(30 * day), 0},
		"from another time zone":       {today.Add(14 * time.Hour), today, 0},
		"under one unset clock":        {unset, unset.Add(day), 0},
		"expired":                      {today, today.Add(31 * day), http.StatusForbidden},
		"from an unset clock":          {unset, today, http.StatusForbidden},
		"from a clock that was ahead":  {today.AddDate(10, 0, 0), today.Add(400 * day), http.StatusServiceUnavailable},
		"at a node with an unset time": {today.Add(-40 * day), unset, http.StatusServiceUnavailable},
	} {
		err := checkAge("operator/ana", c.issued.Add(tokenLife), c.now)
		require.Equal(t, c.refusal, wire.Status(err), name)
	}
}
