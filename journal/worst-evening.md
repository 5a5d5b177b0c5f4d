# The worst evening, on real processes

## The question for more machines
One machine of 32 cores carries the worst evening for 1,000 access points and 5,000 vehicles: they take 10 to 17 cores and 60 GB. So 2,000 don't fit in its memory.
What it can't show is what grows with the fleet: whether the origin carries the streams, guides and cellular of thousands of real sites and their vehicles through a cut and the leader's death,
and whether repair then keeps pace with the simulator's. The smallest answer is 3,000 points on 26 machines of 8 cores, each under half busy. If that holds, 12,000 follow.

The 3,000 held, and left this: its three origin nodes were a third busy and had 10,000 connections each, of the 12,500 that those machines allow a process.
Do nodes that only serve carry four times that, and does the leader keep up with 12,000 real sites? At 200 sites or 2,300 vehicles a machine, that takes 104, and one to judge.
