# The leader's parts

`rollout.Leader` had 121 methods, and any of them could touch any field. The census wrote to the agenda, the agenda read the running job, and a step's end made its own job.

| part | holds | methods |
| --- | --- | --- |
| `knowledge` | the snapshot, the members and the census. It decides nothing | 37 |
| `agenda` | which plan and which repair are due | 28 |
| `step` | the pending placement's progress, and its end | 35 |
| `jobs` | nothing. It copies what is known into a `Job` | 13 |
| `Leader` | the running job and the next commit: `Step`, `Committed`, `Finished` and `Command` | 25 |

Each uses only those above it. Four calls went the other way, and became arguments or results. No decision changed, and the fault schedules passed as they were.

Packages would have had the compiler keep that order. They would also have exported a member's 25 fields, so the parts are types.

## Why chains stay
I looked for what steps have made needless. A step moves levels under fixed cut-offs. The daily plan, a rollback and a new or resized disk change cut-offs, so copies change hands, and that needs a chain's two layers.
Its discount keeps those plans' deadlines, and a stored chain must be finished. What went was the rule that sites which are down force a chain, and the rest's own rule for pressing.

Steps could move cut-offs too, a few lanes at a time. Only a change of bands would then need a chain. That is not built.
