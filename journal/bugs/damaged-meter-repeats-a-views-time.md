# A damaged meter repeated all that a view had shown

Found by an independent test of the tablet's changes, by a model.

## How it showed

`damaged-meter-repeats-a-views-time`: one flipped bit made 605 s of viewing 1205 s.

## Cause

A player reports its total, and only the meter's file says how much of that has been counted. Without it the view counted from 0, or from an older run's figure.

## Fix

After a start that finds a newly unreadable meter, each view's next report only says where to count from.

## Test

`TestADamagedMeterRepeatsNoReportedTime` in tablet.

## Cost

Such damage also loses the time up to each view's next report. The meter's file has two more optional keys.
