//go:build drill

package faultsim

import "testing"

// These bugs are in the daemons and the tablet, so each takes a drill of real processes.
var daemonBugs = []planted{
	{
		"a tablet's buffer is written to after it was verified", "../tablet/get.go",
		"return title.ErrWrongBytes\n\t}", "return title.ErrWrongBytes\n\t}\n\tg.bytes[0]++", "right bytes",
	},
	{
		"an access point offers its share whether or not it has it", "offer/holder/holder.go",
		"offer[i] &= have[i]", "offer[i] &= ^have[i] | have[i]", "honest offers",
	},
	{
		"the leader takes nearly ready for ready", "model/duty/duty.go",
		"r.PendingMissing == 0", "r.PendingMissing <= 100_000", "one placement",
	},
	{
		"a tablet waits too long for a silent access point", "api/apapi/watch.go",
		"Patience = 850 * time.Millisecond", "Patience = 4 * time.Second", "a prompt no",
	},
	{
		"an access point's verdicts are late, though it shows signs of life", "offer/ap/send.go",
		"sr.metrics.verdict(verdict, began)", "time.Sleep(500 * time.Millisecond)", "a prompt no",
	},
	{
		"withdrawing a title purges it", "keep/origin/catalogue/titles.go",
		`return e.write(ctx, nil, e.noteClosed(), e.logged(ctx, "withdraw", "version %d", e.Version))`,
		"return e.Purge(ctx, false, func(title.Hash) bool { return false })", "nothing lost",
	},
}

func TestBugsPlantedInDaemonsAreCaught(t *testing.T) {
	plant(t, daemonBugs, "-tags", "drill", "./daemons")
}
