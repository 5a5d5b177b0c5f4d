# One damaged file brought a purged film back

Found by an independent test of the tablet.

## How it showed

One bit flipped in the spool's `purged`. After a restart the purged film played again at its old URL, and nothing was logged.

## Cause

A damaged file was taken for an empty one. The saved revocation had the same fault.

## Fix

Both are kept twice, as the meters are. The loss of both copies is logged.

## Cost

Two more small files in the spool, written side by side with the first.

## Test

`TestADamagedFileLiftsNoBar` in tablet.
