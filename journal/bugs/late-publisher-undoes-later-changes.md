# A paused publisher undid later changes

Found by an independent test of publishing, by a model.

## How it showed

`late-publisher-undoes-later-changes`: a publisher was paused, another finished its list, and an operator corrected one title, withdrew one and ended a licence. The first went on, and undid all three.

## Cause

After a 412, `sendUntilIn` read the entry again and committed over that. It also read the entry only after the files, so a pause before then met no 412 at all.

## Fix

A publisher commits only over the count of changes that the title had when the command began. If that has passed, it commits nothing:
the title is in if it is live with the same content and terms, and otherwise fails by itself. Stopping at a 412 alone would have left the titles that a paused publisher had yet to begin.

## Test

`TestAPausedPublisherUndoesNothing` and `TestAListThatIsRunAgainLeavesATakedownDown` in internal/publish.

## Cost

A release first looks up each title that is not listed, 16 at a time. A title that somebody changes during a release must be published again.
