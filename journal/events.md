# What the origin does with an announcement

## The problem
Maintenance looked like a power cut: it paged, early chunks were missing until their repair, and after 15 minutes the bulk moved. And a plan could not allow for a crowd that everybody knew of.
[jam-placement.md](jam-placement.md#announced-crowds-and-closures) has the planner's side.

## Choices
Only the first of each was built.

| question | chosen | not chosen |
| --- | --- | --- |
| what is stored | The events alone, under a key of their own. All else follows from them and the time, so a new leader needs nothing more | A field of the settings, which an older leader would drop |
| how a plan is known to lack a crowd | It is older than the time at which the crowd came into view | A digest in the rollout's state, which every kind of job would have to carry on |
| how early chunks are covered | The site counts as lost 20 minutes early, and the usual repair runs | Keeping it confirmed beside its stand-ins. Guides would then show its copies for those minutes, but every repair would have to know that the surplus is meant |
| how the bulk is kept back | The grace period lasts until the announced end, and once more | A bulk repair of other losses that leaves these out. The planner has one notion of down |
| a site that is back early | It serves, and is counted again at the announced end, or when the event is cancelled | Telling its return from its not having left, which a new leader could not |

## Measured
In the simulator's test, 5 of 80 sites go for five minutes, with a grace period of one. Announced, 8.6 GB of early chunks are in place over three minutes before they go, and nothing else moves.
Unannounced, those take until 144 s after, and the bulk follows. An announcement that turns out wrong costs the same 8.6 GB.

A drill of 50 real access points had 3 away for 150 s, with a grace period of 60 s and a minute's notice, one run each. Views that crossed them lost 0.077, and 0.086 unannounced, though 12.1% of their chunks were late, for 11.0%.
It filled 7.7 MB, and 22.8 MB unannounced.
