# A framed page dropped its age limit

**Found by** an independent review of seats, in Chromium.

**How it showed.** In a portal's frame, a limit of 6 got a 200 and a film rated 18 played. Each request that wrote took another seat.

**Cause.** A browser keeps no `SameSite=Lax` cookie in another site's frame, and nothing checked that the seat had stayed.

**Fix.** The box marks an answer for which it drew a key. A page that gets two such in a row moves to `/seats/KEY/`, with a key from its own storage, and begins no film before. A browser that shows no key can't set a limit. A partitioned cookie would not have served plain HTTP, or a browser that blocks all cookies.

**Tests.** `TestAPageThatGetsNoCookieKeepsOneSeatAndItsAgeLimit` and `TestABrowserWithNoCookieIsNotToldThatItsAgeLimitIsSet`.

**Cost.** One more request beside those that begin a film.

## With no storage either

An independent test blocked all cookies, which blocks storage too. Each link of the portal then made a new seat, and the film rated 18 played.

Such a page now begins its key with `unkept-`. A new seat with such a key takes the lowest age limit of those like it at its address, and nothing else. `TestAPageThatCanKeepNoKeyKeepsItsAgeLimit` shows it.
To know the seat by its address would share bookmarks behind a router. `window.name` is the target of the portal's links, and the browser's cache would store what its user has forbidden.

It costs such a passenger a limit that was lifted, at each load for up to two hours. Behind a router it may be another such passenger's.
