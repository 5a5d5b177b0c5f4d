# Ferrying, in an honest form

**Not built.** It had to gain 5% on the whole city, and gained 0.6%, for 0.014 more egress.

**The problem.** The busy backhauls bind, and most others are idle. An oracle in which vehicles carry chunks from the one to the other gained 11% at full size. It had no carriers, and no loading.

## The form that was simulated
- A view with a known route lists the chunks that it will surely not meet, due in 2 to 25 minutes, with what its own prices say they are worth.
- Every 10 s a broker gives each to a vehicle whose known route passes an idle backhaul, and then a site on the viewer's way before the viewer does. It goes by the bulletin, the usual times of hops, and each vehicle's measured pace.
- The idle site stages the chunk, and the carrier takes it and later lends it, both by bids to the real scheduler. Lending takes 1/0.7 of the airtime. The carrier's hold comes out of its view's 2 GB.
- The view counts a loaded chunk as a copy on its route.

It is kind in that the broker's messages are free and prompt, and a lent chunk needs no hashes. Its log has no `lent` rows, so the referee has not read it.

## What it gains
Figures are the change in `viewing_loss`, one run each, on [these cities](evening-room.md).

| | tight | other | 2,000 sites | whole, seed 2 |
| --- | --- | --- | --- | --- |
| carriers load by relay, while in range | -2.0% | -3.1% | | |
| the idle site stages for them | -3.4% | -4.9% | | |
| and cheaper wants, fuller radios and 10 chunks at a site | | -5.6% | -5.2% | |
| and a hold of 200 chunks, not 100, with 16 at a site | | -7.4% | | **-0.6%** |

The whole city's run also loaded at backhauls that were up to 0.8 full, not 0.7. Against the third row's -5.6%:

| trial | other |
| --- | --- |
| lending takes next to no airtime (an oracle) | -7.8% |
| loading at backhauls up to 0.85 full | -6.3% |
| still cheaper wants; any radio; twice the bid; half; staging twice as far ahead | -4.9%; -4.5%; -4.8%; -4.8%; -4.9% |
| the planned rung is ferried, not the full one | -3.2% |

I had expected airtime at the busy site to be the limit. **It is the carriers:** a backhaul is idle because few vehicles pass it, and only half of those know their routes.

In the whole city's first half hour 1.94 million chunks were assigned, 0.51 million loaded and 0.24 million left at a site. Why so few were loaded was not traced. The broker may overbook idle sites, whose loads it hears half a minute late,
and a want that has been assigned in vain is blocked meanwhile. So a better broker may gain more than this one. It would also have to keep vehicles' routes, which guides don't.

    X_ferry=1 X_fRadio=0.8 X_fLeast=0.2 X_fLump=16 X_fHold=200 X_fPerLoad=40 X_fIdle=0.8 roadside sim DIR   # with evening-trials.diff
