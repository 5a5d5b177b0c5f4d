# A newcomer ended a film, and spared one that was closed

**Found by** an independent fault test.

**How it showed.** On a full box, a passenger closed a film in ffmpeg and opened another. When a newcomer began, the second film lost its turn.

**Cause.** A player that keeps no cookies takes a seat for each film, so its address had two turns. The later one gave way, which is right for a flood and wrong here.

**Fix.** Among that address's turns, the quietest goes if it has been silent for 15 s. It also goes if the address has at most four, and it has not been heard since the latest began. Otherwise the latest goes, as before.
Always taking the quietest was not chosen: behind a router with NAT, a flood's seats are never quiet, and a viewer's is between two chunks. A seat that gives way while it is paused keeps its right to a spare turn.

**Test.** `TestANewcomerTakesTheTurnOfAFilmThatWasClosed`.

**Cost.** None was seen. Whoever opens five films within 15 s can still lose the last to a newcomer, and then waits for a turn.
