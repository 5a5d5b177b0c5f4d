# Lost marks stayed missing while nobody watched

Noticed after a mend, and reproduced on a lone node.

## How it showed

A month's totals and the meters' marks were lost, and no backup had them. The month was [written off](lost-month-stops-pruning.md), but the node kept `MISSING` 1, and `backup --keep` exited 1, until a tablet next sent viewing time.

## Cause

Lost marks were written off only after a save had replaced them, and with nothing counted there is no save.

## Fix

The leader also writes them off when it finds nothing to save. The settings still name them, so a mend takes them back. It costs one write for each such loss.

## Test

`TestLostMarksAreWrittenOffThoughNobodyWatches`, which failed before.
