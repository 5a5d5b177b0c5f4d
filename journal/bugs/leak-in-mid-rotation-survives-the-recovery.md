# The recovery from a leak was a step short in mid-rotation

Found by an independent test of the operator's tools, by a model.

## How it showed

`origin.pem` was copied at a rotation's second step. After the documented three forced steps and a restore, a credential from the copy withdrew a title.

## Cause

The file then has the new generation's keys. Three more steps end at the next rotation's second step, where those are still accepted. The manual counted steps, and assumed a settled start.

## Fix

The procedure now ends any rotation that is under way, and then takes a whole one. The programs can't know which keys leaked, so they are unchanged.

## Cost

Up to two more steps.

## Test

No Go test, since no code changed. The finder's script, with the corrected procedure, has the credential refused.
