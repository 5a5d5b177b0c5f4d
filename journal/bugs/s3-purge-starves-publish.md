# A long purge kept other titles from being committed

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-purge-starves-publish`: beside a purge of 20,000 objects, a title that shared nothing with it failed with "the catalogue keeps changing".

## Cause

A commit held only if no node's sweep record had changed since the count began, and each step changes one.

## Fix

After counting, the commit reads from etcd's history the steps that were begun meanwhile. If none names one of its objects, it moves its fence up.

## Test

`TestAFenceIsCarriedOnlyOverStepsThatMissItsObjects` and `TestAPublishIsCommittedBesideAPurgeThatSharesNothingWithIt` in internal/origin.

## Cost

One read of etcd for each such step.
