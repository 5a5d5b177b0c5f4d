# An access point whose disk hung went on serving revoked tablets

Found by an independent test of the core, by a model.

## How it showed

`ap-with-hung-writes-serves-revoked-tablet`: an access point's disk stopped completing writes. After one revocation or order it heard no more, and gave lookups and chunks to a tablet that was revoked later.

## Cause

The stream's only listener wrote revocations, track tables and orders to the disk, with no limit.

## Fix

The listener never waits for the disk for more than a second. Orders and tables go through an inbox to a goroutine of their own, where a newer order replaces one that waits. The ledger writes in the background, and enforces when that ends or a second has passed.

## Tried and left

The first fix for a revocation that was forgotten at a kill enforced after a second, but kept the lock until the write ended. So only the first revocation got through.

## Test

`TestRevocationsTakeEffectWhileTheDiskHangs` in internal/revocation, and `TestAnAgentHearsRevocationsWhileAnOrderHangs` in internal/agent.

## Cost

One more goroutine in each agent. What is enforced while the disk hangs is lost if the process is killed before the disk returns.
