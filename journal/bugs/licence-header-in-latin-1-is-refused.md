# A licence request's header in Latin-1 was refused

Found by an independent test of views and players on real processes, by a model.

## How it showed

A browser's `customdata` had an accented name. The access point refused each try as invalid UTF-8.

## Cause

Header values are bytes, and were sent as CBOR's text.

## Fix

This one message is decoded without that check. Sending them as bytes would have shut out access points that are not yet upgraded.

## Cost

None.

## Test

`TestAHeaderInLatin1CrossesTheRadio` in internal/api/licence, which failed before.
