# A seek in the demo's cut stalled twice

Found by an independent test of the pages in Chromium.

## How it showed

In the cut, a seek to 103.5 s played after 2.1 s, for 0.4 s, and then stood for 1.7 s more. One to 100.5 s did not.

## Cause

The cut's cellular takes 2.1 s for a chunk of the smallest rung. A seek late into a chunk leaves less than that to play while the next comes. The link is never idle, so the tablet can do no better.

## Fix

On the demo's page, a seek out of the buffer goes to its chunk's start. Four seeks then played after 2.0 to 2.2 s, and none stalled again.
Holding the first chunk back until the second has come was not built, since it doubles every such wait.

## Cost

Such a seek lands up to 4 s early. The passenger's page still seeks exactly, and so may stall twice on such a link.

## Test

`TestPlayers` in internal/lab/demo.
