# With no network, the page never asked the tablet again

Found by an independent test of the tablet, by a model.

## How it showed

`page-freezes-at-restart-while-offline`: between access points and without cellular, a restart of 35 s froze a film that was whole in the spool.

## Cause

After a failed request hls.js waits for the browser's `online` event if `navigator.onLine` is false, though its server is on loopback.

## Fix

The page takes such a failure as it does a fatal one, and starts the loading again. That also ends the endless wait for a key on another server.

## Test

`TestThePageAsksAgainOnADeviceWithNoNetwork` in tablet.

## Cost

None. Another app on hls.js must do the same.
