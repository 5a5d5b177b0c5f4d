# A prompt no, for a client with no pass

## The problem

Embargoes gave the fourth promise two limits. A client with no pass may wait 750 ms for a title's first verdict, and a site that is cut off refuses it what it has offered.
A model that compared the promises of two releases asked whether the stronger one can hold.

## For a tablet it holds

Each view has a pass, which comes with each hello, and [now outlasts a rotation](bugs/rotation-ends-views-of-closed-versions.md). A site then needs no word from the origin.
`TestWhileTheOriginIsSilentAPassWaitsForNothingAndNoPassUnderASecond` in internal/offer/ap shows that, in virtual time. The exception is a site that can't judge a pass, since its clock or its saved purges are lost.

## Without a pass it can't

Take two sites that are cut off. The origin has postponed the film of one, and not of the other. Their states are the same, so they must answer alike, and the embargo makes that a refusal.
Only the origin can tell them apart, which takes a round trip.

| option | verdict |
| --- | --- |
| Serve at once | It opens postponed films |
| Refuse after 60 ms | Every first request over a longer backhaul is refused, though all is well |
| Offer nothing until the connection is cleared | It breaks the clients that send their pass with the manifest, as the protocol allows, since they don't look again |
| **Wait up to 750 ms, and mark the offer with `WantsManifest`** | Kept. The no still comes within the promised second |

None but the last was built.
