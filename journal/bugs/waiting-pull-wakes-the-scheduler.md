# A pull that waits its turn wakes the scheduler every microsecond

A simulated city of 1,000 sites never ended. A count of one site's steps showed 300,000 of them in one simulated step, 1.2 µs apart.

The scheduler asks to be woken when an open pull has only a lead's worth left, so as to open the next in time. It took every open pull to be moving. One that waits behind another is not,
so if it was just beyond the lead, it stayed there. A daemon has the same timer. The wait is now a millisecond at least. `TestAPullThatWaitsItsTurnDoesNotKeepTheSchedulerAwake` failed before.

This only made the run slow. What stopped it for good was [another fault](pull-yields-to-an-opening-without-end.md), nine simulated seconds later.
