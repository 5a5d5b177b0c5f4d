# Any web page could use the tablet

Found by an independent test of the tablet, by a model.

## How it showed

`any-page-reads-the-tablet`: a page whose name led to 127.0.0.1 read and deleted the bookmarks, and set the route. Any page could play, and end the passenger's view with 64 of its own.

## Cause

`Host` was not checked, and all rested on CORS, which hides an answer but does not stop the request.

## Fix

One check comes before every route. `Host` must be an IP address, `localhost` or an allowed name. A browser's request must come from the tablet's own page or from an `--allow-origin`. A page on another port of the same loopback address is a program of the same machine, and may still play.

## Test

`TestOtherSitesPagesGetNothingUnlessAllowed` in tablet.

## Cost

A web app on another site, and a player that uses the machine's name, need `--allow-origin`.
