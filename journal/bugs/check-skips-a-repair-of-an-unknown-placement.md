# `check` skipped the repair of an unknown placement

A lead of an independent test of the planning tools, by a model.

## How it showed

A `repaired` event with a digest that was never proposed passed.

## Cause

It was taken for that of a placement that the checker had let go.

## Fix

It is a violation unless that placement was once proposed.

## Test

`TestEachBreachIsCaught` in internal/check.

## Cost

None.
