# MXF that was joined to another video was lost

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

An MP4 and an MXF file, joined with `cat`, were acknowledged as the first alone. The same test found [this of MPEG-PS](joined-mpeg-ps-loses-a-part.md).

## Cause

The opening of MXF was not searched for.

## Fix

It is, by the key of its header partition.

## Test

`TestMXFThatIsJoinedToAVideoIsRefused` in internal/publish.

## Cost

None. Rarer formats could still be lost, until [a later change](../accounting-for-a-video.md) replaced the search.
