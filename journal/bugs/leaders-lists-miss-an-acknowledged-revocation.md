# The leader's lists missed an acknowledged revocation

Found by an independent fault test.

## How it showed

The leader was paused for 20 ms, while another node acknowledged a revocation or an enrolment. `GET /v1/aps` and `/v1/devices` then answered from before it, in 12 of 12 tries. c202f09c does so too.

## Cause

The leader worked an answer out, and only then confirmed its term. That suits what only a leader writes. Credentials are written by any node, and the leader read them from a copy of the catalogue that it had not brought up to date.

## Fix

Every query and dry run at the leader goes through `asOfNow`, which catches up first and confirms the term afterwards.

## Cost

One more read of etcd, by a majority, for each of an operator's queries. Tablets and access points make none. It was not timed.

## Test

`TestALeaderThatLagsListsAnAcknowledgedEnrolment`, which fails without the catching up.
