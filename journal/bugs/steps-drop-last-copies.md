# A release in steps dropped last copies, and fetched them again

Found by an independent test of rollouts on real processes, by a model.

## How it showed

With no fault, 376 chunks that had copies before and after a release had none in between. Once the checker looked for that, it was the first breach in 57 of 200 [small cities](../last-copies.md).

## Cause

Each step fitted all cut-offs afresh. Those that rose did so at once, and those that fell waited for the end. So a step dropped what the end wanted.

## Fix

A lane's lowest cut-off holds all of its last copies. In a release it now stays, and no other goes below it. Whether a chunk has a copy then follows from its level alone, which moves only toward its goal.
Where a disk can't be fitted without it, it rises in the last step, and the disk has gaps until then.

## Wrong guesses

Guarding what the goal wants was the first idea, and was not built: each step finds its goal anew, from the last one's cut-offs, so the goal drifts.

Letting the lowest cut-off rise in any step, once the others had risen by an octave, was enough for seven sites and 620 titles. But 74 of the 200 small cities still broke the rule, since their lanes are thin.

The first form of the wait for the last step missed that a step with nothing left to rise can be the last. In two schedules of 50 the release ended on a plan too large for the disks.

## Cost

100 titles are added to 620, in the fault simulation:

| sites | copies fetched, before | after | miss share, before | after |
| --- | --- | --- | --- | --- |
| 1 | 6,000 | 6,000 | 0.1331 | 0.1335 |
| 2 | 7,218 | 7,207 | 0.0772 | 0.0769 |
| 3 | 8,423 | 8,401 | 0.0413 | 0.0412 |
| 7 | 24,296 | 24,156 | 0.0521 | 0.0518 |

A night's release of 1,500 titles at 400 sites, in the city simulator, gave nearly the same figures. Each is one run, with `--stop-with-viewers`:

| | before | after |
| --- | --- | --- |
| moved | 25.93 TB | 25.94 |
| the last placement's miss share | 0.4605 | 0.4602 |
| `viewing_loss` | 0.00346 | 0.00342 |
| backhaul that idles while copies are wanted | 1.35% | 1.36% |
| placements | 73 | 65 |

The whole city was not run. A copy that is not a chunk's last can still be dropped by one step and wanted by a later one: on real processes, with seven sites, 375 were fetched twice where 626 had been.
`roadside check` flagged the 396 chunks that the earlier programs left without a copy in that run, and passes the new ones.

## Test

`TestNoStepDropsALastCopyThatTheEndWants` in internal/sim/faultsim.
