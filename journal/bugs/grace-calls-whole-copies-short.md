# The grace period called copies short that were not

**Seen.** An independent trial killed one site of six, and published during the grace period. On real processes, with a title of 6 MB and then one of 18:

| | before | now |
| --- | --- | --- |
| lost, after the second title | 21 MB | 6 MB |
| headline during the grace period | "copies are short of their targets" | "settled; 1 access point down" |
| copied when it ended | nothing | nothing |

**Cause.** "Done" was right: a chunk is at its target once every reachable site holds it, and a release that is planned without a site sets its targets without it.
The headline went by the stage alone, and the stage by the clock. The lost bytes were the number of lost sites times the mean share of the *active* placement, which the release had grown.

**Fix.** `Leader.Damage` measures both on the active placement. A site that it does without keeps its last share there, so a new leader gives the same figure. Whether any chunk is short is the planner's own `IsShort`.
Each is worked out once for a placement, only while a site is lost, and outside the leader's lock.

| option | why not |
| --- | --- |
| The size in the site's last report | A new leader has none |
| Have each repair store the answer | It puts a walk of the table before the urgent repair of a cut |
| Call the stage `done` at once | The leader is still waiting, and a further loss shares that wait. Programs wait for the stage `grace` |

Until the first repair does without the site, which takes seconds, the figure is still the mean share.
