# JSON in another encoding merged two sites

Found by an independent test of the imports and the clients, by a model.

## How it showed

Two Cyrillic names of four letters were registered in Windows-1251. Both got 200, and the second moved the first.

## Cause

encoding/json puts U+FFFD for each byte that isn't UTF-8, before any name is checked.

## Fix

`strictjson`, which reads all requests, refuses such a value and names its key. In others' formats it still passes over keys that aren't ours.

## Cost

None.

## Test

`TestTextThatIsNotUTF8IsRefused` in internal/base/strictjson, which failed before.
