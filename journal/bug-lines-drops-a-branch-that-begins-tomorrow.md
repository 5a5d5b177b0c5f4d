# A branch that had not begun was dropped as a later edition

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

One timetable had a line, and under another `route_id` a branch of it that shared five of seven stops and began the next day. `roadside lines` dropped the branch, with a note.

## Cause

Since [editions are matched by their stops](bug-next-edition-with-new-route-ids.md), two routes of one timetable could be taken for two editions.

## Fix

Within one timetable, a route is a branch if it has a headsign that the earlier one lacks, and ends no later. Successors and diversions still give way, since they would make the line ambiguous before they begin.

That caused `future-diversion-makes-todays-line-unclear`, which an independent test of the inputs found, by a model: a diversion with another headsign that began in 20 days was loaded as a branch, and today's line got a 422. A branch must now begin within the coming week. One that does still makes its line need `towards`.

## Test

`TestABranchThatHasNotBegunIsNoLaterEdition` in internal/cli.

## Cost

A branch that outlasts its line, or is in another timetable, is still taken for an edition until it begins.
