# Traffic that a salvage found could pass to other sites

A lead of an independent test of the stores, by a model.

## How it showed

In a test, the salvaged metadata had five sites, and the later traffic had journeys past the whole town. The next sites to be registered would have had those, whoever they were.

## Cause

Traffic names access points by index, and a salvaged roster gives the indexes that it has forgotten to others.

## Fix

A save of the traffic has the name of each index. A salvage saves what it finds anew, by its own roster and with a flow model, and leaves out the sites that it lacks.

## Test

`TestTrafficThatASalvageFindsLeavesOutTheSitesThatItForgot` in internal/fleet.

## Cost

The sites' names in each save of the traffic. What was measured at a forgotten site is measured anew.
