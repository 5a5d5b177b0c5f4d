# A framed page dropped its age limit

**Found by** an independent review of seats, in Chromium.

**How it showed.** In a portal's frame, a limit of 6 got a 200 and a film rated 18 played. Each request that wrote took another seat.

**Cause.** A browser keeps no `SameSite=Lax` cookie in another site's frame, and nothing checked that the seat had stayed.

**Fix.** The box marks an answer for which it drew a key. A page that gets two such in a row moves to `/seats/KEY/`, with a key from its own storage, and begins no film before. A browser that shows no key can't set a limit. A partitioned cookie would not have served plain HTTP, or a browser that blocks all cookies.

**Tests.** `TestAPageThatGetsNoCookieKeepsOneSeatAndItsAgeLimit` and `TestABrowserWithNoCookieIsNotToldThatItsAgeLimitIsSet`.

**Cost.** One more request beside those that begin a film. A browser with no storage gets a new seat, and shows no limit, when the portal is loaded again.
