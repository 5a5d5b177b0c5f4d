# A Widevine title was tagged as ClearKey

Found by an independent test of publishing, by a model.

## How it showed

The manifest named Widevine, whose header was only in the fragments. The playlist's one key tag was ClearKey's.

## Cause

No header was taken to mean ClearKey, whatever the manifest named. PlayReady's `pro` element was not read, and gave the same result.

## Fix

ClearKey's header is made only if the stream names that system, or none. `pro` becomes PlayReady's header. A named system with no header is refused, and so is a stream that has no system with a tag.

## Cost

DASH whose keys rotate in its fragments is refused. The first fragment's header would name only the first key. No real Widevine or PlayReady was run.

## Test

`TestDASHIsTaggedOnlyWithTheKeySystemsThatItHas` in internal/publish, which failed before.
