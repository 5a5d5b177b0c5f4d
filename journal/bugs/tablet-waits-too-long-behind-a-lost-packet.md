# A tablet waited over a second for a site that it had left

Found by worst evenings on the shipped programs over rough links: "waited 1.36 s without word". It came with lanes, and was never released.

## Cause

A vehicle leaves range while one lane is mending a loss. The bytes that came on other lanes meanwhile can never be read. They rightly count as signs of life, but the watch only asked whether any had come
within its patience, and asked again after 250 ms. So it gave up as late as 1.1 s after the last packet. And the history had the time since the last *read*, which was longer still.

## Fix

The watch asks when the last packet came, and counts from then. It gives up 0.85 s after it, and records that.

## Test

`TestSilenceCountsFromTheLastPacketOnAnyLane`. The rule had no test.
