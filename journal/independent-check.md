# The independent check

## The problem

`roadside check` judges what the daemons say of themselves, and was written with them. The drill runs
the daemons inside wrappers, not by their commands. A mistake that both share would pass. So the
promises were checked again by someone who wrote none of the product, from the documents alone, with a
recorder and a judge that share no code with `internal/history`, `internal/check` or the drill.
[docs/promises.md](../docs/promises.md#the-check-from-outside) says how to run it.

## What is promised, and how it was checked

| promise | source | checked by |
| --- | --- | --- |
| Every byte served is the published one | design 1 | Access points', origin nodes' and tablets' bytes, ranges too, against what the publisher wrote. Every third tablet has no cellular |
| A playback stays on its version; a new one gets the newest, or an error | promises, tablet | Each playlist names its edition. Openings are held against acknowledged changes |
| An offered chunk is held | design 2 | Asking for it at once. A refusal counts unless a switch came between, or bits were flipped |
| An offer or placed chunk names one placement, and is within it | design 3, protocol | Against the signed placement of that number |
| Every required copy is verified before activation, and the old placement serves until then | design 3, rollout | An undamaged access point must offer its whole share, under any number |
| Numbers don't fork or go back; one that is behind gives no placed copies | rollout, protocol | Digests, signatures and bases of all records seen; hellos with and without a record |
| A rollout ends; withdrawn and replaced titles leave the disks | rollout, origin | Status after the faults, and a census of all offers |
| A verdict within 100 ms at p99, with a reason; silence given up within 1 s | design 4, protocol | Timed requests, in bursts and with relays |
| A player gets an answer in 8 s, a chunk or an error in 30 s, and the fallback in time | tablet | Timed requests to real tablets, whose gateway changes every 1 to 6 s |
| Placed copies are served with the origin gone | access-point | The same requests, while all three nodes are down |
| An acknowledged title is never lost; only a purge deletes | design 5, origin | Reads throughout, and in the end from each node with the others paused |
| Look-ups are linearizable; a rolled-back node does not answer from the past | origin | Each node is asked by itself, from both sides of a partition |
| A minority's loss stops nothing; nodes heal by themselves | origin | Publishes must succeed then, and no daemon may exit |
| Repair restores the targets, and "done" is true | design 5, operations | 5% are taken away, and the offers counted |
| Roles, one-time tokens, revocation | security | Commands with the wrong, a used or a revoked credential |

Not checked here: that a tablet's own number never goes back (it is inside TLS), lost unsynced writes,
backup and restore, five nodes, S3, an outside etcd, retiring, `--single-switch`, request limits, and a
rogue access point. The README promises nothing beyond these.

The faults are kills, pauses, partitions (one-way too), wipes, rollbacks, flipped bits and full disks,
on origin nodes and access points, and kills of all three nodes at once. An origin disk is damaged only
when all are healed.
