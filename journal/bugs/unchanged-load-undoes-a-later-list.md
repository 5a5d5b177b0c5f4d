# An unchanged load undid a later list

Found by an independent test of the fixes to counts and rollouts, by a model.

## How it showed

`aps add --list` changed a site, and loading the unchanged city changed it back.

## Cause

Both kinds of file shared one memory of the last row, so each looked changed after the other.

## Fix

Each kind has its own.

## Cost

Up to four more numbers for each site in the roster.

## Test

`TestAnUnchangedLoadAndAnUnchangedListUndoNothingOfEachOthers` in internal/rollout/fleet, which failed before.
