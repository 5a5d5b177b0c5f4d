# Does the simulated power cut hang?

A run of Porto's street power cut had not ended after 45 minutes, and had been seen on one core.

At e1c90c9 we ran `roadside sim DIR --json --stop-with-viewers` on it, on at most 8 cores at the lowest priority, on a machine that was busy for most of the time.
After 117 minutes and 4.3 processor hours we stopped it with SIGQUIT. Its stacks showed the clock at 3,410 simulated seconds, of the 3,600 that viewers last, with the stations being stepped on all 8 cores. It had 15.4 GB.

So it is slow, and had not hung by then. Its end was not seen.
