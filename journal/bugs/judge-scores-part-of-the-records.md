# A drill was judged on whatever records were there

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`judge-scores-part-of-the-records`: with a part missing or behind a link, a drill that played a wrong chunk had no violations. Another scenario was a panic.

## Cause

Nothing said which records a run has, or which scenario it was of.

## Fix

The run's last entry has a digest of the scenario, and names the records of every part. The judge follows links, and refuses what is missing, there twice or of another scenario.

## Test

`TestARushKeepsThePromises` in internal/drill.

## Cost

Two more fields in a trace. Records of an earlier release lack them, so their missing parts go unseen.
