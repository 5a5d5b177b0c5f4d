# The page still waited for a purged film

Found by an independent test of the clients, by a model.

## How it showed

`page-waits-for-good-on-a-purged-film`: with no cellular, a title was published again and purged, or withdrawn and purged between two access points. At a sound one, the page said that it was waiting for a connection for all 180 s. With contacts of 9 s, a replaced version was never refused at all.

## Cause

Only an overdue chunk was refused. A browser's retry is due 7 to 7.5 s after it asks, and gets a header and filler at 7 s. So each refusal came as a cut body, which the page takes for a failure that may pass.

The short contacts came with [the 10 s that each access point gets](replaced-version-refused-at-next-ap.md).

## Fix

A request that is to get filler needn't be overdue to be refused, so a settled refusal comes before the header. Contacts also add up: 30 s of them stand for the 10 s at one.

That caused `replaced-film-is-refused-on-arrival-at-a-sound-ap`, which another independent test found: after 40 s at a site with no backhaul, a sound one got no time at all. Each now gets at least 5 s, so shorter contacts than that never refuse a replaced version. `TestAnAccessPointGetsTimeForAReplacedVersionAfterAnyOthers` shows it.

## Test

`TestABrowsersRetryIsToldOfAPurgeBeforeAnyFiller` and `TestWithoutCellularAWaitEndsOnceItsVersionIsGone` in tablet.

## Cost

The request during which the verdict falls is still cut, and the next has the cause. A replaced version that is not purged is given up after 30 s of contacts that bring nothing, even if the next would have brought it. The page then begins the new version at the same place.
