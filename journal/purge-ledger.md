# Servers know which versions were purged

This is how it was up to aa21c153. [One list of all that is withheld](withheld-list.md) has replaced the ledger.

## The problem

A pass lets a view outlive the origin, and a purge must end it. Sites knew only the time of the last purge. They asked the origin about any older pass, and served it if no answer came in 60 ms.
A recorded run saw a purged film served 27 times, and 57 more near faults. A node with a full disk, or whose mirror stood still, asked nobody.

## The rule

A server that has heard of a purge honours no pass for that version again. `purge.Ledger` has what it has heard, at nodes and sites alike.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Wait longer for the origin | Any bound fails when the origin is slower. At 750 ms, verdicts' p99 was [430 to 760 ms](embargo.md#after-a-purge) |
| Refuse every pass from before the last purge while the origin is silent | A city purges each night, so an outage would end most views |
| Send each site all versions that exist | About 400 kB, and a site that is behind refuses new ones |
| Send a list only as changes after a version that the site names | Least traffic, but a version must mean the same across nodes, restores and rollbacks |
| **Send the last 26 hours' purges with each new stream, and then each new one** | A set that only grows needs no order, so any node's word can be merged |

- A version is named by its first track's ID, which hashes its title, number and content.
- The purge's own transaction writes a record, so a node that starts later knows of it. Nodes also ask each other twice a second, which needs no disk or majority.
- An entry has an age and no date. With dates, a cabinet whose clock jumps from 1970 would forget them all. Time spent switched off doesn't count.
- An entry has an era. A restore can bring a version back, and passes of the new era are then good.
- Every permit of a connection is checked against the ledger at each use, so a purge needs no walk over connections.

The time of the last loss stays in the terms. It covers versions that a restore has lost, and purges by the previous release, neither of which is in a ledger.

## Cost

An entry has about 14 bytes. At 1,400 purges a day a new stream begins with 20 kB more, by count. A purge wakes every stream, at up to 2,000 frames a second for each node. Neither was measured at a city's size.
`BenchmarkAViewersRequests` ran five times in turn with c202f09c, on four cores of a loaded machine. A 1 kB chunk took a median of 294 µs against 291. A look-up took 689 (506 to 723) against 502 (449 to 822), which that noise doesn't settle.
A site whose file is damaged, or whose full disk refused a purge, serves no pass after a restart until it reaches the origin.

## What is left

A purge is acknowledged without waiting for the sites, so each has it one trip later. A site whose disk is read-only at a purge, and that then loses power and starts cut off, [forgets it](bugs/purge-that-no-disk-took.md).
