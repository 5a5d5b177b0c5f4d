# A damaged read could have a bucket's every title checked

Found by a test that failed now and then.

## How it showed

`TestADamagedChunkInAPackHasOnlyItsOwnTitleCheckedAndStaysMended` once saw requests for a sound title.

## Cause

By reading: until damage is traced to its titles, none counts as whole. If it was read between the tracing and the heal, the heal took them all.

## Fix

The heal goes by what the last tracing left. The damage wakes the keeper for another round, as before.

## Cost

None.

## Test

That one. No test forces the order.
