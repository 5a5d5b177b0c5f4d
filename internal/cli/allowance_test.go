package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestACorrectionOfCellularShowsInTheStatusAndTheAuditLog(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	require.Contains(t, d.do("allowance", "correct", "12GB"), "is now 12")
	require.Contains(t, d.do("allowance", "correct", "0", "--month", "2025-03"), "2025-03 is now 0")
	require.Contains(t, d.do("status"), "this month: 12")
	require.Regexp(t, "allowance/correct .*12000000000", d.do("audit"))
	_, err := d.try("allowance", "correct", "12")
	require.ErrorContains(t, err, "such as 500MB")
}
