package sim

import (
	"fmt"
	"io"
)

// WriteSummary writes the main figures for a person to read.
func (r *Result) WriteSummary(out io.Writer) error {
	if err := r.Result.WriteSummary(out); err != nil {
		return err
	}
	c := r.LateByCause
	_, err := fmt.Fprintf(out,
		"late by cause: view start %.2f%%, no airtime %.2f%%, no coverage %.2f%%, wrong route guess %.2f%%, no copy and no backhaul %.2f%%, never played %.2f%%\n",
		100*c.ViewStart, 100*c.NoAirtime, 100*c.NoCoverage, 100*c.WrongGuess, 100*c.NoBackhaul, 100*c.NeverPlayed)
	if err != nil || r.Account == nil {
		return err
	}
	return r.Account.WriteTable(out)
}
