# The last check of this release

A model that wrote none of the product recorded clients while nodes failed under load, and held the record to [the list of promises](promises-listed.md). It found two faults and wrote their fixes, which [a second model read](last-changes-read.md). The last pass ran the programs of `make dist` at 2301c0aa.

It showed no wrong byte, stale answer, lost title or barred film. The misses are slow verdicts on rough links, and brief outages that the history lacks. Both are known issues.

## The method

The **load** runs use the recorder and checker of [the earlier checks](eighth-check.md), with ten sites, four roaming tablets and 150 s of faults. They gained lossy links, faults of the stores, an upgrade and clauses for the history.
The **restore** runs are new. Three operators change synopses, ratings, films and dates, withdraw and purge, while the origin is restored from any of its last three backups. Passengers watch from 6 to 24 seats of a box, and on three tablets: one with an age limit, one with no cellular, and one that is revoked.
A restore may have a copy of the list, take over the bucket, lose a voter as it opens, or get publishes before the hand-back. Serving nodes are wiped, restarted or left running.

Voters, serving nodes, sites and tablets are killed, paused and cut off. Voters and sites also get empty or old disks, and in load runs damaged ones. The checkers caught all 39 errors that were planted in two records. Neither script is in the repository.

Three runs shared three or five cores of a busy machine. So the kernel's count of each process's wait for a processor was recorded too. It is printed beside a failed check, and excuses none.

## The last pass

| run | voters | with | faults | restores | checks | failed |
| --- | --- | --- | --- | --- | --- | --- |
| load | 3 | announced events | 39 | | 103,965 | 1 |
| | 5 | two serving nodes, leases, outages | 57 | | 88,739 | 2 |
| | 3 | a serving node, a bucket and an outside etcd, which fail too | 53 | | 90,346 | 0 |
| | 3 | a serving node; CUBIC, and up to 2% of packets lost | 55 | | 107,124 | 4 |
| | 3 | a serving node, leases, five steps of rotations | 43 | | 138,630 | 0 |
| restores | 3 | a serving node, a bucket, an outside etcd | 42 | 3 | 16,797 | 0 |
| | 5 | two serving nodes, leases | 40 | 3 | 18,040 | 0 |
| | 3 | a serving node, a bucket, lost packets | 38 | 4 | 13,046 | 0 |
| | 3 | a serving node, an outside etcd, leases | 50 | 4 | 15,141 | 0 |
| upgrade | 3 | a serving node, leases | 19 | | 173,124 | 1 |
| | 3 | the same, with eight times the players | 19 | | 186,659 | 0 |
| | 3 | a bucket, an outside etcd, faults of sites | 34 | | 136,476 | 5 |

That is 489 faults, the upgrades' restarts among them, and 1,088,087 checks. None of 1,420 tries at a closed or age-barred film began in the restore runs, 817 of them after a restore. A change of details lost no film in 85 cases, 50 of them with a purge.
The four restore runs were then given another seed and 400 s in place of 220. With 319 more faults and 31 restores, none of 109,989 checks failed.

| failed | what happened | verdict |
| --- | --- | --- |
| 5 | A verdict for a caller with no pass took 0.9 to 1.2 s, during a fault of the origin | It may wait 750 ms. Each site also waited 0.5 to 1.1 s for a processor around then, and four lose 2% of their packets |
| 6 | A site was down for about a second or less, and the history has no outage | Sites are looked at every 2 s. It is an open bug, with a test. The mend is to note an outage where the site is declared down |
| 1 | A log had the word "panicked" | A voter had found its damaged metadata, and caught up |
| 1 | A tablet of release 5 answered a waiting request with 503 as it was stopped, and our player gave up | The player now asks again, as hls.js does. In the second run that happened three times, and all three views went on |

| also | result |
| --- | --- |
| The upgrades from aa21c153, by the changelog's steps | Of 460 views, only that one did not go on. None of 9,677 checks of openings and closed versions failed. Each voter had every acknowledged version |
| The demo for 150 s, from the archive, as `nobody`, with no checkout or Go in reach | Its pages answered, and ffmpeg played 100 s of the clip. It had no violation, and left no file or process |
| `test/outside`, with 100 s of faults | None of 108,221 checks failed |
| `roadside drill --faults` with 25 sites and leases | None of 25,570. Its last rollout was still filling when the 60 s that we gave it ran out |
| `roadside drill --unscaled --links rough`, with 3 MB chunks and a power cut | **One violation** in 3,966 checks, as below |

## Slow verdicts on rough links

    roadside city town --kind powercut --power-back 40 --street --rough --aps 8 --vehicles 8 --titles 3 --chunks 40 --warmup 20 --scored 120 --seed 5
    roadside drill town --unscaled --links rough --settle 60s --seed 5

A drill lets 1% of verdicts take over 0.35 s. Here 15 of 514 did, on a machine that was never starved, and none took over 0.9 s. With seed 1 at 80fa9688 it was 13 of 600, and 45 of 665 beside other runs.

Ten of the 15 were relays that one site admitted after 0.76 to 0.81 s. That fits [the wait of an idle site for its source](bugs/relay-is-admitted-on-a-dead-backhaul.md#cost) running to its end. Why no sign of life came sooner there was not found. Three more were at a site as it lost power.

## What was found, and fixed

Both have a test that failed first. Nobody had tried [a purge of old details](withheld-heirs.md) with serving nodes, a bucket or an outside etcd.

- **A serving node crashed after a restore,** in the first restore run, five times in five restores. Its saved list named a lost version, so it made that version's manifest again and tried to store it, though it has no store. It came up once a site had brought the voters the same, and otherwise would have crashed at each start.
  It now hands its list to the voters, as a device does, and lets no view begin until they have merged it. Waiting for a site would never end if only that node knew, and merging without the manifest would delete the film.
- **A publish before the hand-back was acknowledged, and the title then deleted.** The backup had version 1, and a purge had kept 3. New details took the number 2, and so the tracks of the purged version 2. This came from reading the code for the first fix: the runs rarely meet that order, and one with the earlier program did not.
  Such a version now moves to the number that the purge had kept, with its own details and the stricter rating. Refusing publishes until the hand-back would not cover a late site. If the film itself was purged, [the title is still deleted](bugs/publish-before-the-hand-back-is-purged.md).

## The earlier passes

Twenty-one runs at 80fa9688, c7f578ba and 0e8d3abe made 932 faults, 24 restores and 1.45 million checks, of which 432 failed.

| failed | cause |
| --- | --- |
| 383 | The recorder's mistake: two titles were left under embargo, and sites rightly offered them to nobody in the final count. It now opens all first |
| 16 | The checker's: it looked for history from before the upgrade |
| 2 | Theirs again: a signal at the moment of a start, and a superseding placement that was taken for a new plan |
| 25 | Verdicts of 0.9 s or more, and 14 of them while the demo shared the cores |
| 4 | Look-ups failed 6 to 11 s after voters were started on crowded cores, and before they were ready |
| 1 | A publish to the bucket took 41 s. All its publishes were slow then, and waits for a processor were not yet recorded |
| 1 | A short outage that the history lacks |

One wrong guess: ten views seemed to have been ended with no purge, in a record that was read while its run went on. The purges were still awaiting their confirmations.
The demo, beside three runs on three cores, logged that 41% of its verdicts were slow and that its machine was starved.

## What it can't show

A kill loses no unsynced write, and no clock was wrong. The bucket lost nothing. The load and restore runs have chunks of 10 to 40 kB, which a script fetches, and their lossy links have no delay but up to 20 ms on the radio.
A breach of a closing or a purge that lasts under 1.1 s passes, or under 3.5 s at a site. No origin node had a fault in mid-upgrade. [The list](promises-listed.md) names what was not tried.
