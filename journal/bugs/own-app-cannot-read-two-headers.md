# An operator's own app could not read the history or the list's tag

Found by an independent test of the clients, in Chromium.

## How it showed

A page of a site in `--allow-origin` read `Roadside-History` and `ETag` as null. So its late save brought a cleared bookmark back, and it could not see that an age limit had changed the list.

## Cause

A browser shows another site's script only the headers that the answer exposes. The tablet exposed `Roadside-Cause` alone.

## Fix

It exposes those two as well, and `Content-Range` and `Accept-Ranges`. Which sites get an answer is as before.

## Cost

About 50 bytes in each answer to a request with an `Origin`.

## Test

`TestAnAllowedAppMayReadTheHeadersThatThePageUses` in tablet.
