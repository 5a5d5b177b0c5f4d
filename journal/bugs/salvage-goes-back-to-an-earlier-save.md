# A salvage went back to an earlier save of viewing time

Found by an independent test of salvage, by a model.

## How it showed

After two saves, a bit of the last one's marks was flipped, and the node was salvaged. The totals were those of the first save, with no error.

## Cause

The leader took the latest save that it could read, and never asked whether that was later than the one in the settings.

## Fix

The settings have a stamp, an era and a revision, which is at or after that of every save that they name or have replaced. A salvage takes only a save that is after it. The stamp stands still until the search has ended, since the new era's would outrank every save.

An earlier release's leader drops the stamp and makes saves without one. The last stamp then survives in the second record of viewing time, and a save must also have all the totals and marks that can be read of the one that it is to replace.

## Test

`TestASalvageNeverGoesBackToAnEarlierSave` and `TestASalvageReplacesAnEarlierReleasesSaveOnlyByOneThatCoversIt` in internal/fleet.

## Cost

Two fields in the settings, and one write of them after a salvage.

## A later save that is damaged

If the metadata was older than two saves, and no copy of the later one's marks was whole, viewing time went on from the other, and nothing said that it was short.

The months' blobs could be stamped too, but a month with no marks after it is also what a save leaves that was cut short. Tablets send that save's statements again, so taking the month would count them twice. A second copy of the marks would only take one more damaged blob.

A damaged blob doesn't say what it was. So if the search meets one that neither the metadata nor any readable save names, the months that a later save may have changed are called incomplete: from the one before the last that has totals, up to the salvage's.
The mark is a part of the month with no blob, so it goes wherever the totals go, and an earlier release keeps it. The blob may have been something else, such as a replaced placement. We would rather call whole totals incomplete than the reverse.

`TestASalvageCallsViewingTimeIncompleteIfALaterSaveMayBeDamaged` was the known issue. A save that has left no trace on any disk can't be seen. It is among what a salvage is documented to lose.
