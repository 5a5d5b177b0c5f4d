// Package outside checks the five promises as a user would see them. It runs the roadside binary by
// its documented commands, loads it, injects seeded faults, records what its own clients sent and
// got back, and judges that record.
//
// It shares nothing with the daemons' histories, their checker or the drill. Of the product it uses
// only the protocol clients, the stored formats, and the network namespaces.
//
// TestPromises gives each node its own network namespace and disk. It publishes, republishes, withdraws, purges, plays
// through tablets and asks access points directly, while nodes fail. Some damage hits one of the only two origin nodes that
// have a title. It then takes 5% of the access points away, and counts the repaired copies against the targets and against
// the offers from before. It reads every acknowledged chunk from each origin node alone. Last, it revokes a tablet and an
// access point, restarts those who must remember that, and counts what a tablet tells its thief.
//
//	go test ./test/outside -v -run Promises -timeout 0 -keep /tmp/run \
//	    -aps 1000 -tablets 24 -titles 40 -reserve 0.09 -for 5m -longest-fault 12s -seed 1
//	go test ./test/outside -v -run Promises -record /tmp/run/record.json      # judges that run again
//
// It prints how often each clause was put to the test. After a clean run it doctors the record in many ways, and each must
// fail. It needs Linux with util-linux, iproute2 and GNU tar, and no root. Its limits are these:
//
//   - The seed fixes each saboteur's faults, but not how they fall among the other events.
//   - The time that a process waited for a processor is taken off its answers' times. On a busy machine that leaves little
//     of the fourth promise tested, so the untouched figures are printed too. One clause has no such allowance: in the
//     quickest of up to 12 tries, a tablet must leave a paused access point within 1 s.
//   - Disks are in memory, and a kill loses no unsynced write.
//   - It can't see a tablet's placement number. Shares are read from the signed placement with the product's own decoder.
//
// TestUpgrade starts from the archives in testdata, which have throwaway keys. Each disk must offer what it did before the
// origin starts, the repair must end, and every title must play. With -older it upgrades node by node under load, in the
// changelog's order, and has a mixed fleet go through a release and a repair:
//
//	go test ./test/outside -v -run Upgrade -older /path/to/old/roadside -write-folders -folders /tmp/town.tar.gz -aps 40 -titles 20
package outside
