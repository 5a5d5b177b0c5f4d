# HEALED covered only the newest packs

Left open by [the first fix](healed-pack-has-lost-its-slots.md), and known from its design.

## How it showed

The oldest of 2,050 packs was emptied, and the node said HEALED until a read or the scrubber met it.

## Cause

The answer is due in a second, and 51 TB are 3 million packs. So only the newest 2,048 tables were read.

## Fix

HEALED needs a pass over every table, which began after the question. A pass that outlasts the question goes on, and the node says that it is checking.
Where a pass takes over half a second, it answers the questions of the next minute and twice its length, each of which begins another and reads the newest tables.
No pass could do much better, since its first table is as old as the pass is long. The bytes of a chunk are still checked only by a read or the scrubber.

The metric `healed` goes by the last such long pass, and begins one only after 20 times its length. Otherwise monitoring would keep a large disk busy all day.

## Test

`TestANodeIsNotHealedWithoutItsOldestPack` in internal/origin, and those of `passes` in internal/origin/replica. No store of millions of packs was tried.

## Cost

One small read of each pack for each `roadside nodes`, which a large store must be asked twice. Its answer has the new field `checking`.
