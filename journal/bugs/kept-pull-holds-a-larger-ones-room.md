# A kept pull held a larger one's room

[A pull outlives its last request for 5 s](../far-relays.md), but not in room that another needs. The rule asked only whether one more of its own size would fit.
So at a site with little spare room, a kept chunk of a low rung shut a full one out. The scheduler then gave the link to the kept pull, to free its room, while a viewer waited.

An independent reader found it with random requests and cancellations in four sizes, on 300 schedulers. A kept pull had the link in 4,556 of 900,000 steps. The rule now goes by the largest pull, and it has the link in none.

The test is `TestNoPullIsKeptInTheRoomThatALargerOneNeeds`.
