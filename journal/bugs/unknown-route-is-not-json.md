# An unknown route's failure was not JSON

Suspected by an independent test of the operator's commands, by a model.

## How it showed

A mistyped path, or a wrong method, got plain text, where the API says that every failure is `{"error": ...}`.

## Cause

Go's mux answered by itself.

## Fix

A last route gives the same 404 or 405 as JSON.

## Test

`TestAnUnknownRouteFailsAsAnyOther` in internal/origin.

## Cost

None.
