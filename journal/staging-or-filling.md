# Idle backhaul: staging or filling

After viewers' deadlines, a backhaul can pull chunks that a tablet will need further on, or fill the next
placement. Both orders were built. Filling first is commit 04f283b. The runs applied the same order to the
simulator at 42ee661, on generated cities of 1,000 access points with full-size disks and links.

| release | first | `late_share` | `stall_share` | filling |
| --- | --- | --- | --- | --- |
| at night | staging | 0.095% | under 0.001% | `rollout_s` 20,790 |
| at night | filling | 2.0% | 0.012% | `rollout_s` 20,014 |
| at peak | staging | 1.3% | 0.002% | 1.09 TB in the first 15 minutes |
| at peak | filling | 3.1% | 0.007% | 1.44 TB in the first 15 minutes |

The guess was that staging kept the busy access points from finishing, and so caused the release's miss of
1.2 times its limit. It doesn't: filling first ends the night 4% sooner, at 1.25 times the limit, and makes
twenty times as many chunks late. Staging goes first. Only urgent repair goes before it.

## A chain or a single switch

The same night, with the same build:

| | reserve | bytes | `rollout_s` | `placement_miss_share` |
| --- | --- | --- | --- | --- |
| chain | 9% | 38.5 TB | 20,790 | 28.7% |
| single switch | 25% | 29.9 TB | 16,954 | 31.2% |

The single switch is quicker only because it places less, and it pays for that on every day between
releases too. The chain is the default.

In this city the chain was one small link that made room, and one large one, so no new title was placed
until the end. An earlier planner made three links (9.7, 24.3 and 2.7 TB) and ended in 19,186 s, but left
230 GB for later, against 60 GB.
