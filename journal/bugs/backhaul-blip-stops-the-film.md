# One refusal barred relays for 15 s

Found by an independent test of the tablet, by a model.

## How it showed

- `backhaul-blip-stops-the-film`: a backhaul that was gone for 1 s held a start up for 16.
- `origin-pause-costs-picture`: a pause of 5 s at the origin brought the smallest rung until 36 s into the film.

## Cause

One `no-backhaul` barred all relays, and put the chunk among the refusals, until the next plan.

## Fix

Relays pause for 1 s, doubling to 4, and the refused choices are kept.

## Test

`TestABackhaulThatIsBackIsAskedAgainSoon` in internal/fetch.

## Cost

An access point with no backhaul refuses a few requests from each viewer every 4 s, where it was every 15.
