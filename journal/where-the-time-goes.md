# Where the time goes

## The question for more machines
With all 12,000 sites as real processes, do they compute, send or wait, and who is last in each phase of a placement? One machine holds 1,000 of them.
The earlier runs of that size timed no phase, and sampled no machine. The smallest cluster that carries it is 115 machines of 8 cores, for about 20 minutes.
