# Publishing again changed what was not asked

Found by an independent test of publishing, by a model.

## How it showed

`republish-resets-forecast`: `roadside publish FILES --until DAY`, the documented way to change a date, set the forecast from 9000 to 1, dropped the added rungs and the shares, and so made a new version.

## Cause

The command could not tell an absent flag from its default, and only the dates were taken over from the title's entry.

## Fix

What is not given is kept, in internal/publish/kept.go: the entry's forecast, the shares in which its manifest differs from the even split, and added rungs. The commit is conditional on the entry that these were read from. `--add-rungs=false` takes rungs away.

## Test

`TestPublishingAgainChangesOnlyWhatIsAsked` in internal/cli.

## Cost

Each republish fetches the title's manifest. A script that relied on an absent flag to reset a title must now give the value. If the origin has lost the manifest, shares and rungs can't be kept, and `publish` says so.
