# Whole DASH with a longer sound was refused

Found by an independent test of the fixes to publishing and imports, by a model.

## How it showed

It had 8 s of picture and 15 s of sound, or sound that began 6 s late. Both had been cut before [only faults of the form were](../dash-kept-cut-or-refused.md).

## Cause

A sound's misfit counted as damage, and its length was taken for its end.

## Fix

A sound that ends early is still refused. Any other misfit is found after each stream has been checked, and is a fault of the form.

## Cost

None.

## Test

`TestDASHWhoseSoundIsLongerOrBeginsLateIsCut` in internal/publish, which failed before.
