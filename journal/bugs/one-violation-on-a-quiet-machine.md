# One violation on a quiet machine

One of three runs of this drill, on 32 cores that did nothing else, counted one violation. Its record was lost.

    roadside city w --kind worst --aps 700 --titles 400 --chunks 300 --chunk-bytes 12000 --warmup 60 --scored 240 --seed 7
    roadside drill w --json --settle 0s

## The question for a borrowed machine
Which promise was it? The drill takes a dozen cores and 45 GB, and a busy machine adds violations of its own, so it needs one of 32 cores to itself.
