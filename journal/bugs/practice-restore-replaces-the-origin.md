# A restore for practice replaced the origin in service

It was a known issue, and an independent fault test, by a model, showed that it could delete a film.

## How it showed

A backup was restored for practice without `--trial`, and a film was purged there. A site followed it and returned. The real origin stopped, was salvaged as it advised, and took the purge.

## Cause

`restore` replaced by default, and warned only afterwards.

## Fix

It needs `--trial` or `--replace`, and does nothing without one.

## Test

`TestRestoreMustBeToldWhetherItIsForPractice` in internal/cli.

## Cost

Scripts that restore need the flag.
