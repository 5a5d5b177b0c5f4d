# One wrong clock opened an embargoed title

[A check of the embargo](../embargo-check.md) found it. Each origin node judged dates and passes by its own clock. A site that restarted cut off, with a slow clock, took expired passes.

## Options

| option | why not, or why |
| --- | --- |
| A node whose clock differs from the others' answers 503 | Safe, but loses a third of the origin, and its sites still need a time |
| The leader commits each opening | One clock again |
| **The median of the voting nodes' clocks** | A minority can't move it, and the node goes on serving |

A node reads its peers' clocks twice a second, and carries each reading on by its monotonic clock. So a peer that has gone still counts, and a jump of its own clock is outvoted at once.
It keeps to its own within 2 s of the median, so that a first moment stays exact. With only two clocks that disagree, a title whose state depends on which is right gets 503, and so do the list and leases.
Tokens and the leader go by the same time. A site saves the origin's time each hour, and never goes by an earlier one after a restart.

A lone node has only its own clock. So has one that has heard no peer since its start.

`TestANodeWithAWrongClockOpensNoTitle` in internal/keep/origin and `TestASiteThatRestartsWithASlowClockGoesByTheTimeThatItLastHeard` in internal/offer/ap show it.
