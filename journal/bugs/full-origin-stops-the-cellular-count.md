# A full origin stopped the count of cellular

Found by an independent test of the fixes to counts, by a model.

## How it showed

The origin's disk refused objects, while etcd still wrote. A tablet spent twice the allowance, and the count and the ration stayed at 0.

## Cause

Cellular had just moved into the ledger of viewing time. Its bytes are saved only with their meters' marks, which are a blob.

## Fix

Bytes that fail to be saved are shown and rationed meanwhile. They stay out of the saved count, and tablets keep them, so nothing is counted twice.

## Cost

A new leader shows them only once tablets have sent them again.

## Test

`TestCellularIsCountedAndRationedWhileNoBlobCanBeStored` in internal/rollout/fleet, which failed before.
