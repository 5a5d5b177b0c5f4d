# A clearing that was cut short was never finished

Found by an independent test of [a fix](repeated-clear-forgets-the-next-film.md), which had caused it.

## How it showed

A tablet was killed, or its disk failed, in the middle of Clear history. The page's repeat got 412, and after the restart the last passenger's films were back.

## Cause

The history's new ID was saved first, and a repeat takes a new ID for proof that all is done.

## Fix

The ID is saved last, and only if the rest was. A repeat saves again before it answers 412.

## Cost

None.

## Test

`TestAClearingThatWasCutShortIsFinishedByItsRepeat`, which failed before.
