# A list that was printed again spoilt a pending enrolment

Found by an independent test of credentials, by a model.

## How it showed

An enrolment's answer was lost, and `aps add --list` was run before the access point asked again. Its token was then unknown.

## Cause

A new token overwrote the record that had the used one and its certificate.

## Fix

The record keeps the last used token beside the waiting ones, until one of those is used or the name is revoked. It gives only the same certificate, to the same key.

## Test

`TestAnEnrolmentWhoseAnswerIsLostShutsNobodyOut` in internal/fleet.

## Cost

A certificate stays in etcd for each such name. A node of an earlier release ignores the field, and drops it if it issues a token.
