# A purge missed a version that a restore had lost

Found by an independent fault test, by a model.

## How it showed

A film's second version was published after the backup. After a restore, the film was withdrawn and purged. Whenever the origin was slow, a site that had heard the purge gave the second version to its pass.

## Cause

A purge named versions by their tracks, and the restored origin didn't know that one's.

## Fix

In a restored cluster, a purge also voids the title's passes of all earlier eras, but for a version that stays live. Both facts travel as entries of the ledger, under IDs made from the name and from that version's track.
So no file or message changes.

A site could instead remember the origin's 404. That helps only where the pass has been shown while the origin answered, and was not built.

A title that the backup lacks altogether can't be purged, and the command says that there is none. Publish anything under its name, withdraw it, and purge that.

## Cost

After a restore, one more record and up to two more entries for each purge. A site hashes the name of each pass, and looks into one more map for each request.

## Test

`TestAPurgeVoidsThePassesOfAVersionThatARestoreLost` in internal/rollout/fleet, and `TestASiteHonoursNoPassForALostVersionOfAPurgedTitle` in internal/offer/ap.
