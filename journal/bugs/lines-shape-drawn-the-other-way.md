# A line was given a course that its buses do not take

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`lines-shape-drawn-the-other-way`: a bus was given the sites behind it. `lines-take-a-course-that-has-ended`: it was given last month's street. `lines-two-feeds-share-an-id`: it was given another operator's line.

## Cause

`lines` took the most listed shape of a `route_id`, and looked neither at the stops, nor at the calendar, nor at whose ID it was.

## Fix

A shape is fitted to its stops as `import` does it, both ways round. Trips count by the coming week, and ended ones not at all. An ID that several timetables have gets each one's number.

## Test

`TestALineFollowsTheCourseThatItsBusesTakeNow` and `TestTwoTimetablesKeepTheirLinesApart` in internal/cli.

## Cost

The result depends on the day, so `lines` must be run when a course changes. Shared IDs change.
