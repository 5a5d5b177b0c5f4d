# Viewing that was sent again before a mend counted twice

Found by an independent test of the fixes to lost blobs.

## How it showed

A lone node lost a month's totals and the meters' marks. A tablet with no receipt yet sent its 20 s again. After `mend`, the month had 40 s.

## Cause

Without the marks, a repeat looks new. The lost month was set aside and later added, but the marks were simply replaced.

## Fix

The settings go on naming lost marks, as they do lost forecasts, so a mend can bring them back. Meanwhile each save keeps what was counted of each meter before its first receipt, in the blob of the marks.
Once the lost marks are back, the ledger takes out of the books what they cover, seconds and bytes alike, and adds them to its own. So a repeat that comes after the mend counts once too.

Refusing claims meanwhile was ruled out by reading: it would stop all counting where there is no backup.

## Cost

None until marks are lost. From then until a mend, each save has up to 131,072 statements more. The settings and the marks each have a new field, which the release before ignores.

## What is left

If the marks never come back, nothing tells a repeat from a first statement. So the export shows those statements' time apart, as `unsure/2030-01`. A mend ends that. Statements beyond that number are booked apart for good, and no month after the loss has any.

Cellular has no such rows, and a repeat adds at most a tablet's last minutes. Only the latest loss is remembered.

## Tests

`TestViewingThatIsSentAgainBeforeAMendCountsOnce`, which counted 12 s of 8 before, `TestViewingThatMayBeARepeatIsShownApart` and `TestMarksThatComeBackTakeOutJustWhatWasRepeated`.
