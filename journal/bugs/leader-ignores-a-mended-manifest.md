# The leader went on calling a mended manifest lost

Found by an independent test of the operator's tools.

## How it showed

200 s after `mend`, the status still told the operator to publish the title again.

## Cause

The leader reads its catalogue anew only when a title changes, and a mend changes none.

## Fix

A catalogue with a lost manifest is read again after 5 s.

## Cost

Each lost manifest is looked for that often.

## Test

`TestTheLeaderSeesAMendedManifest`
