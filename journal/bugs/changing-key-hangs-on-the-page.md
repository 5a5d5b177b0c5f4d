# A film whose key changes hung on the page

Found by an independent test of views on real processes.

## How it showed

It froze at the change, with the rest in its buffer, and the page said that it was waiting for a connection.

## Cause

DASH got one key tag, from its init section, while its fragments named further keys. The page took every wait for one of the network.

## Fix

Such DASH is refused, naming the segment. HLS can have a tag for each key, so it is still taken. The page says that a film can't be played once the browser has lacked a key, the buffer has over 1 s, and no licence has been on its way for 6 s.

`waitingforkey` alone would not do: it also comes while a licence is merely slow.

## Cost

DASH with rotating keys must be packaged again.

## Test

`TestDASHWhoseFragmentsChangeTheKeyIsRefused` and `TestThePageSaysThatAKeyIsNotComing`

Our first check refused any fragment with two groups, even of one key. An independent test found that, and `TestOnlyAGroupWithAnotherKeyChangesTheKey` shows it.
