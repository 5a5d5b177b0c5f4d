# A branch that had not begun was dropped as a later edition

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

One timetable had a line, and under another `route_id` a branch of it that shared five of seven stops and began the next day. `roadside lines` dropped the branch, with a note.

## Cause

Since [editions are matched by their stops](next-edition-with-new-route-ids.md), two routes of one timetable could be taken for two editions.

## Fix

Within one timetable, a route is a branch if it has a headsign that the earlier one lacks, and ends no later. Successors and diversions still give way, since they would make the line ambiguous before they begin.

That caused `future-diversion-makes-todays-line-unclear`, which an independent test of the inputs found, by a model: a diversion with another headsign that began in 20 days was loaded as a branch, and today's line got a 422. A branch must now begin within the coming week. One that does still makes its line need `towards`.

A branch that outlasted its line, or stood in another timetable, was still dropped. Nothing tells a branch from a diversion or a successor, and nothing has to. The harm in loading one came only from its own `route_id`, which made the line's name stand for two lines. So its new headsigns now join the earlier line, under that one's ID and after its ways: `towards` gets the branch, and a direction alone gets today's course. The rules of the week, the last day and the timetable are deleted. A flag was left, since one timetable may have both kinds.

## Test

`TestABranchThatHasNotBegunIsNoLaterEdition` in internal/cli.

## Cost

A new course to the same headsign still waits for the next `roadside lines`, with a note. So does the ID of a branch in another timetable.
