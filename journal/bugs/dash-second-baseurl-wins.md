# The last of several BaseURLs was taken

Found by an independent test of publishing, by a model.

## How it showed

With a mirror named second, whole CMAF was encoded again, or refused if it had DRM.

## Cause

The field was a string, so the XML decoder kept the last element.

## Fix

It is a list at every level, and the first counts.

## Cost

None that we know of.

## Test

`TestTheFirstOfSeveralBaseURLsIsTaken` in internal/publish, which failed before.
