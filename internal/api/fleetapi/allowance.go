package fleetapi

import "context"

// PathAllowance takes a POST of Allowance.
const PathAllowance = "/v1/allowance"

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
