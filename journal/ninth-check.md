# The last check of the fixes since c202f09c

The recorder and checker of [the check before](eighth-check.md) ran unchanged at ee0af191. They are an independent model's, but this time the model that led the fixes ran them and read the failures. The twelve runs went side by side, while the test suite ran on the same machine.

They made 674 faults and 4.8 million checks. None showed a wrong byte or a lost title. Fourteen checks failed, in three runs:

| checks | what happened | verdict |
| --- | --- | --- |
| 1 | A site whose own node was cut off honoured a pass after a purge | A known issue |
| 3 | The leader lost its bucket, and the other nodes gave no status | [A known issue](bugs/silent-bucket-holds-up-the-status.md) |
| 4 | Three look-ups and a lease showed a title's newest version, just after a paused node had resumed | Not stale: that publish had begun over 3 s earlier. The checker dates a change by the audit log, whose time was up to 0.16 s after these answers. One node's clock was wrong in that run |
| 6 | A sound site was listed as down, 3 s after one node's cut from its peers had ended | [A cause](bugs/site-that-moves-to-a-cut-off-node-is-down.md) has since been shown, and fixed |

Two rolling upgrades from c202f09c held, one of them with faults. The demo was not run outside the checkout.

In a separate run on crowded cores, a tablet at its cap missed that the cap was lifted, after a rotation of the keys. It passed when run again, as did the code from before the latest fixes. By reading, a check-in that is refused under the old keys counts as made, and the next comes much later. It was [traced later](bugs/check-in-races-the-keys-keeper.md).

What the check can't show is as before.
