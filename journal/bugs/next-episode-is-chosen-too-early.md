# A series stopped at a withdrawn episode, or in the credits

Found by an independent test of the pages in Chromium.

## How it showed

Episode 2 was withdrawn during episode 1. The page went on to an error, with no button for episode 3. A passenger who left in the credits found the series gone from *Carry on watching*. Going on also ended full screen.

## Cause

The next episode was chosen when the first began. An episode that counts as seen only lost its bookmark. Every change of title left full screen.

## Fix

The list is asked for again before going on, and after a failure. An episode that is seen gives the next a bookmark, unless it has one. Only a return to the list ends full screen.

## Cost

One look-up between episodes, which waits up to 1 s.

## Test

`TestASeriesGoesOnPastAWithdrawnEpisode`, `TestAnEpisodeThatIsLeftInItsCreditsOffersTheNext` and `TestFullScreenLastsIntoTheNextEpisode`
