# One rule for last copies

## The problem

The manual promised that a chunk keeps its last copy until its replacement is stored. The planner's links and the leader's superseding each saw to that, with their own idea of what was wanted, and repairs and restores did not. Nothing checked it. Three faults of this kind were found from outside.

## The check came first

`roadside check` now follows every switch. A chunk is **to stay placed** if the new placement's plan has a copy of it, or if a later step of the same release brings it back at no higher a level.
`TestSmallCitiesKeepTheRulesOfRollout` puts seeded cities of 4 to 16 sites through releases, steps, restores, events, resizes, and sites that die once they are ready. Before any fix, 79 of 200 broke the rule: 57 first in steps, and 22 in a single switch.

## The decision

`Job.store` is the one way by which a placement is saved, so the rule is applied there, to every kind of job. The planner calls the same function, since only it knows a republished track's former name.

| option | result |
| --- | --- |
| Only a site with its whole share may be asked to keep a copy, as before | One damaged chunk lets all of that site's last copies go. Now such a site is asked if no whole one has the chunk. If it lacks it, it fills it, or is left with its active share |
| No repair drops any planned last copy | A simulated 6% cut of 80 sites ended 104 copies short of its targets. The reserve is filled with extra copies, and some of those are a chunk's only one |
| A repair of lost sites may drop a last copy whose target is zero. Chosen | That cut is repaired in full. A last copy with a target stays, even where an early chunk needs its room |

At 12,000 sites the look for last copies adds about 10 ms to the 126 that a placement's index takes (`BenchmarkLastCopies` in internal/plan, one run on 8 busy cores).

## A thousand cities

    go test ./internal/sim/faultsim -run SmallCities -cities 1000 -timeout 30m

All keep the rules: no breach in the history, every target on offer once settled, and a plan for each crowd and disk. They had 628 restores, 672 crowds, 408 absences, 677 resizes, and 915 sites that died once ready. Their titles have one rendition, so they show that a crowd is planned for, and not what that plan places.

That was the fourth run, and the third passed too. Six cities failed in the first two:

| cities | what showed | what changed |
| --- | --- | --- |
| 2 | After a restore, a site had filled a planned copy ahead that no repair asked for | With every holder up, the bulk gives a site its own copies back in the room that a link would have |
| 1 of those | [A slightly smaller disk got no plan](bugs/slightly-smaller-disk-gets-no-plan.md) | The product |
| 1 | [A site had no share](bugs/step-that-ranks-anew-forgets-its-fleet.md) | The product |
| 2 | A disk that was never resized was under 70% full | The test. A plan may hold a site back by a quarter, so it asks that only of resized disks outside steps, and half of others |
| 1 | A step that a repair had displaced waited for half an hour | The test, which now gives steps until the release's deadline |

At first a planted leader that counted on dead sites passed 16 cities, since the others had filled before the death was known. They are now held up until then, and it is caught.

## A second reading

A model that had written none of it judged the three checks that were loosened.

| loosened | verdict | now |
| --- | --- | --- |
| [A new disk may delete a withdrawn title](bugs/new-disk-fetches-withdrawn-titles.md#cost) of the share that it serves | Too loose. Such a chunk is not to stay placed, so no last copy was at stake. But every site starts empty, so for 10 minutes it also excused those that a placement counted on | Only an unconfirmed site may, and only until a placement has been activated on that disk's word |
| Steps had the release's six hours | It kept the rule that repair ends, but was six times what its cause needs | One hour, the longest step |
| A disk that was never resized may be half empty | No rule says how full a disk is. But fullness was the only sign that a resize had been planned for, and a weak one | The last plan must have been made for each disk's size. Outside steps a disk is at least 56% full, which is the planner's own floor |

Two first tries were wrong. A disk was taken to be new only until it served a placement that required it, which flagged two schedules: a wiped disk does serve what its predecessor had verified.
And the floor was reckoned at 65%. Of 1,000 cities, 999 passed, and one had a disk 59% full. The planner holds a site back by a quarter of what it has, not of its plan, and it may have only 82% of that.

## What the check can't know

Five fault schedules were flagged in which a wiped site said that it lacked a chunk, and refilled it just before the switch. That copy went with the disk, and the leader acted on the last word that it had. So a copy that was refilled since the last switch is not counted as live.

The city simulator's 8,000 titles are judged on a sample of 1,000 tracks.
