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

None.

## Around a seek

`played` doesn't grow for what is shown again. So the moments between a seek and the readings on either side of it were still lost: 2.0 s of 3.6 in a test that withholds every `timeupdate`.
The page now takes a reading before each seek, and another at the seek's target. The test is `TestThePageIsPaidForWhatItShowsAgainAroundASeek`.
