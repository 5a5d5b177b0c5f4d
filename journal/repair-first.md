# Repair goes first, and small changes cost little

## The problem

The leader ran one job at a time. A cut that came during a plan waited for all of it: 298 s beside a plan of 175 s, with 3,000 agents.
A second cut within ten minutes was no emergency at all, and a purge went before everything. Each purged title made a placement of its own,
with a new table for every site. Each Step and each status went over the whole fleet under the one lock.

The floor for a repair is 7 s of silence, 4 s of waiting for further losses, and the planning of one round. After a leader's death it is 35 s of doubt in place of the 7.

## What was built

`bench/leader.sh` with `AGENTS=2000 TITLES=2000 PHASES="purge in_plan"`, one run each, on five cores that other tests shared. The two runs overlapped.

| | at 04da27c | now |
| --- | --- | --- |
| a 6% cut during an operator's plan, until a repair is pending | 134.8 s | 14.6 s |
| a second cut, as soon as that is pending | 13.6 s | 17.8 s |
| placements for 400 purged titles | 47 | 1 |

The second cut is no gain here. Agents fill in no time, so the first round was over either way, and now the plan that had been overtaken was still using the cores.
With real filling, in the fault simulation, a second cut missed 20 s before and meets it now, during a round of repair and during a release.

**Setting a plan aside.** The options were to drop the plan, to interrupt the planner, or to keep its result. Dropping it starves a large fleet of plans,
since one site or another is lost in most spells of three minutes. Interrupting has the same fault, unless the planner can also resume. Keeping it needed nothing new in the
planner: a repair that displaces a pending plan already begins a chain to it, and a plan that ends late is treated as if it had been pending. That costs one more switch,
so a single loss sets a plan aside only after 10 s. An operator's plan is not kept: its answer promises a committed placement, which a goal in memory is not. It is made again.

**Purges.** Every plan and repair drops the purged tracks from its result, and a purge of its own waits for the run to end. Dropping them before planning would be wrong,
since their copies take room until the switch. The price is that a repair during a purge brings a new table.

**A Step looks at those that a desk has mentioned,** and at all once a second. Each member keeps its part of the census, so the sums follow by difference.
**The status** is worked out from a copy, and only the copying is under the lock. `go test ./internal/rollout -run x -bench Leader`, on a busy machine, with nothing pending:

| ms | 12,000 sites | 48,000 | 120,000 |
| --- | --- | --- | --- |
| a Step, before | 0.79 | 7.0 | 16.3 |
| a Step, now | 0.13 | 0.77 | 1.3 |
| copying the leader, in two runs | 3 and 5 | 6 and 13 | 20 and 33 |

The whole status had held the lock for 14, 70 and 235 ms, in another test. A survey also copies each site's last beat, which was not timed.

## What failed

- **A further cut replaced the pending round of repair.** That is quickest, but real cuts come in waves, and each wave then threw the round's copies away: `TestPowerReturns` moved 5% more bytes.
  The round is now ended, which keeps what it has verified.
- **Counting a cut by the active placement** missed it whenever a step had only the lost to wait for. The step gave them up within the 4 s, and the next link went before their repair.
  The benchmark's log showed that. A loss is now remembered until a repair has been asked for. In `TestPowerReturns` that brings a round for the approaches which had been skipped by accident:
  it is active at 155 s, and the early chunks are whole at 219 s in place of 209.
- **The benchmark first counted any urgent repair,** and once gave 0.6 s for a second cut: that was the first one's next round. It now wants a repair that does without all the dark sites,
  and gave 11.7 s at that size. The figures above are from before that. None is under the 11 s that a loss needs to show.

## What is left

See [busy-leader.md](busy-leader.md), which has the full size, and a plan that rests for a repair.
