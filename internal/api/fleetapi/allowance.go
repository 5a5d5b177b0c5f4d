package fleetapi

import "context"

const (
	// PathAllowance takes a POST of Allowance.
	PathAllowance = "/v1/allowance"
	// PathCorrectCellular takes a POST of CellularCount, and answers CorrectedCount.
	PathCorrectCellular = "/v1/allowance/correct"
)

// Allowance is the cellular that all tablets together may spend in each calendar month, by UTC. 0 means no limit.
type Allowance struct {
	Bytes int64 `json:"bytes" wire:"required"`
}

// CellularMonth is how the month stands against the allowance.
type CellularMonth struct {
	AllowanceBytes int64 `json:"allowance_bytes"`
	SpentBytes     int64 `json:"spent_bytes"`
	// Ration is how many times the largest picture that cellular may bring is halved.
	Ration float64 `json:"ration"`
}

// SetAllowance sets that of this month and all later ones.
func (c *Client) SetAllowance(ctx context.Context, bytes int64) error {
	return c.command(ctx, PathAllowance, Allowance{bytes}, nil)
}

// A CellularCount is what all tablets together have spent in a month.
type CellularCount struct {
	// Month is as in 2030-01. Without it, it is the present one.
	Month string `json:"month,omitempty"`
	Bytes int64  `json:"bytes" wire:"required"`
}

// A CorrectedCount says what a month's count is now, and what it was.
type CorrectedCount struct {
	Month       string `json:"month"`
	Bytes       int64  `json:"bytes"`
	BytesBefore int64  `json:"bytes_before"`
}

// CorrectCellular replaces a month's count. Later claims are added to that.
func (c *Client) CorrectCellular(ctx context.Context, count CellularCount) (corrected CorrectedCount, err error) {
	err = c.command(ctx, PathCorrectCellular, count, &corrected)
	return corrected, err
}
