# The page lost what it showed before its first reading

Found by a model that checked changed tests.

## How it showed

Two tests of the page's viewing time failed on a starved machine. The browser had shown 0.3 to 1.2 s of a film that were never counted.

## Cause

The page added up the steps between readings, and the first reading came with the first `timeupdate`.

## Fix

A step is at least the growth of the browser's own `played` ranges.

## Test

`TestThePageIsPaidForWhatItShowsBeforeItsFirstTimeupdate` in tablet. `TestThePageIsPaidForWhatItShowsOfALostView` had been made to wait for a first reading, and is as it was again.

## Cost

None. After a seek back into what has been shown, the time until the next reading is still not counted.
