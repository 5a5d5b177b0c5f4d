# The status said covered with no cover, and placed with no copy

Found by an independent reading. With all running sites announced as away, and as many registered that had never connected, the status said "early chunks are covered for maintenance". A title that was published then got no copy, and counted as placed.

## Causes and fixes
- At most half of the fleet is covered at a time, but that half counted sites that were still in their boxes. It now counts those that have reported or have a share.
- The headline went by the repair's stage, which is also reached when no disk has room, or when an absence has been left out. It now goes by the active placement's early copies, and `fleet.uncovered` names the sites.
- A title counted as placed if the track table listed it. A release's `placed` now also need a copy of an early chunk, in any rendition, on a confirmed site. A title without one is among `unplaced_titles` while steps are still to raise it, or no site is confirmed.

My first form counted every title without a copy. In a small town a plan leaves 17 to the origin on purpose, so a script that waited for that count to reach 0 never ended.

## Cost
`unplaced_titles` falls over a release's steps, as titles get their first copies, and not at its first.
During maintenance, the first settled status of each placement counts its early copies.

## Tests
`TestTheStatusNamesTheAwayThatNobodyStandsInFor`, `TestATitleIsUnplacedWhileItWaitsForItsFirstCopy` and `TestAReleasesPlacedTitlesAreThoseThatItBroughtWhateverTheirTimes`, in internal/rollout/fleet.
