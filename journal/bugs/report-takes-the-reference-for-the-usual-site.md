# The report's usual site was not the city's

Found by an independent test of the imports and the clients, by a model.

## How it showed

All listed sites had 32 GB and 4 Mbps. New sites were simulated and ranked with 200 GB and 20 Mbps, and twice the usual backhaul was 40.

## Cause

The scenario's defaults were taken for the usual site, though no site used them.

## Fix

The report takes the median of the sites' disks, and that of their backhauls.

## Cost

None.

## Test

`TestTheUsualSiteIsThatOfTheListAndNotTheDefault` in internal/sim/report, which failed before.
