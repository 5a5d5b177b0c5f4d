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

## What is left

If the metadata is older than two saves, and no copy of the later one's marks is whole, viewing time goes on from the other. That is still no less than the metadata had, but nothing says that it is short. `TestKnownIssueASalvageGoesOnFromAnEarlierSaveIfTheLatestIsDamaged` shows that.

No fix was tried. The months' blobs could be stamped too, but a month with no marks after it is also what a save leaves that was cut short. Tablets send that save's statements again, so taking the month would count them twice. A damaged blob doesn't say what it was, and a second copy of the marks would only take one more damaged blob.
