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

## What the check can't know

Five fault schedules were flagged in which a wiped site said that it lacked a chunk, and refilled it just before the switch. That copy went with the disk, and the leader acted on the last word that it had. So a copy that was refilled since the last switch is not counted as live.

The city simulator's 8,000 titles are judged on a sample of 1,000 tracks.
