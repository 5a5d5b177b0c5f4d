# A late read in a tunnel deleted a held chunk

Found by an independent test of the fixes for hung disks.

## How it showed

A read took 6.5 s while cellular was down. The player got a 503 for a sound chunk.

## Cause

After 6 s we dropped the chunk to fetch it again, since cellular was set up.

## Fix

With no access point, the read gets 6 s more.

## Cost

A file that does hang stalls a film on cellular for 12 s. A read that ends later still is lost. Putting its bytes back has not been tried.

## Test

`TestALateReadInATunnelCostsNoChunk`
