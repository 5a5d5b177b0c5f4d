# The report's upgrades escaped the scenario

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`report-twins-get-a-perfect-signal`: a quarter more access points promised a late share of 0.28, where the same links give 1.00.

## Cause

A twin's contacts were built without their signal. Reading the other upgrades showed two more: twins kept their power in a cut, and a `backhaul` event undid the doubled backhaul.

## Fix

Both halves of a contact keep its signal, twins share their site's power and backhaul events, and those events' rates are doubled with the rest.

## Test

`TestAnUpgradeKeepsTheScenariosSignalsAndFaults` in internal/report.

## Cost

None. Earlier reports on cities with signals or events should be made again.
