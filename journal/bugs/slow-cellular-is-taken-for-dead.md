# A slow cellular link was taken for a dead one

Found by an independent test of the tablet's changes, by a model.

## How it showed

`slow-cellular-is-taken-for-dead`: with a round trip of 1.9 s, no chunk came.
`dead-cellular-connection-stalls-the-sound`: after two connections had died, the picture took 1.8 s and the sound 20 s.

## Cause

The [fix for dead connections](dead-cellular-connection-stalls.md) judged by silence alone, and only once. It closed slow connections, and spared a dead one if any other had brought a byte.

## Fix

No connection is given up until a new one has answered sooner. A GET also goes on a new one after 1 s of silence, or 3 s on a link that brings other bytes.

## Test

`TestAKeptConnectionThatIsOnlySlowIsNotGivenUp` and `TestADeadConnectionIsReplacedWhileOthersBringBytes`, in tablet.

## Cost

With a round trip of over 1 s, a request may cost a handshake that is not used. After a connection has died, two handshakes in place of one.
