# Nearly full disks leave an absence partly uncovered

Open. Found by a check of the promises on real processes. With 9 sites of 20 announced as away, 15 early copies stayed missing, and one chunk had none. The other sites still held 1,736 late copies. The status said that the cover was short.

## Cause

`makeRoom` in internal/plan drops late copies for early ones only if the plan has extra copies, and never a chunk's last copy. Which of those two rules held that town back was not established.

## What a fix needs

Late copies must make way in a plan without extras too, and come back afterwards. Lifting that rule for early rounds took the test from 393 missing copies of 1,571 to 16. It was not kept: the rest is unexplained, and it has yet to be tried in the simulator and on real processes.

## Test

`TestKnownIssueLateCopiesKeepTheRoomThatEarlyOnesNeed` in internal/plan, on a plan without extras.
