# A command read 5.000 as 5, and 010 as 8

Found by a reading of the code, by a model.

## How it showed

In a test, `settings set cellular-cap=5.000MB` was taken as 5 MB. So it was with the allowance, a tablet's own cap, forecasts, and a site's disk and backhaul. Whole numbers with a 0 in front were octal.

## Cause

Only tables were checked for such numbers.

## Fix

The same check covers those amounts, and each whole number's flag refuses one that octal would change. A setting that is already stored keeps its meaning, so no cap lapses at an upgrade.

## Cost

A script that writes three decimals must write more or fewer. An access point's own flags are left alone, since drills compute them.

## Test

`TestANumberThatReadsInTwoWaysIsRefused` in internal/cli.
