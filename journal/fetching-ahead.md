# Beginning before the passenger does

## The problem
A start has two seconds, so it takes a small rung, and often cellular. Yet the passenger has usually been reading the title's details, or is about to go on with a bookmark or a series.
Only the next episode was fetched ahead: one chunk, as a view of its own, which bid against real views and used cellular.

## Options
| option | outcome |
| --- | --- |
| A view with a low bid, as the next episode had | Removed. Its looks count as visits, from which sites stock hot titles, and each rule of a view would need an exception |
| Into the stock | A tablet of 2 GB has none, and its list is the origin's |
| The stock's idle request, into the loose chunks that a rewind uses | Chosen. No new message, an earlier release's site serves it, and a view that needs the room just takes it |

The engine reads each seat's wishes before every request, and is not told of changes. So a cleared history, a lowered age limit or a seat that has left holds from the next chunk, with no hook in any of them. The list of what is withheld is asked as often.

A site pulls two idle chunks at a time, and a stock keeps two or more requests open, so it would take every turn. It now waits while a start is being fetched, and through its first refusals.
Starts are bounded by the room that no view has pinned. Otherwise a tablet that is nearly full would evict one start's chunk for the next, without end. Both of these were found by reading, and not in a run.

A look-up goes over cellular and the radio at once. For a title that was fetched ahead the radio gets 250 ms first, or "no cellular" would still cost a handshake.

## What it gains
At an idle site the first frame came in 0.5 to 0.8 s in place of 2.1 to 2.4, and in full size: [the figures](../docs/performance/screens.md#starts). One request at a time brought 32 s in 15.
At a busy site it gains nothing, by design, and those are the sites where most is lost. Out of range the next episode now starts as any title does, where it used to have one chunk in hand.

## Left open
A manifest can't be asked for as idle. So a site that has refused is asked for no more of them for bookmarks, and a tablet makes at most one such look-up in 2 s, after the first 32.

## Many seats

Each request of a seat has all starts gone through under the engine's lock. With 250 seats of 24 bookmarks and 50 reads a second, that took a whole core, and a held chunk 16 ms where it had taken 2.6 (real processes, one run).
The seats now share 256 places, which is more than the room holds. The same run then took 0.2 of a core, and 1.9 ms.
