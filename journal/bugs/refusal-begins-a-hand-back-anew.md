# Each refusal began a hand-back anew

Found by an independent test of overload, in which a hand-back by 150 sites took 97 s.

## How it showed

A restored origin refused whoever had waited 5 s for another site's merge, and that site then sent all its parts again.

## Cause

Each title was a transaction of its own, each request took six round trips to etcd even if it brought no news, and a device forgot what had been answered.

## Fix

Some forty titles share a transaction, a closed origin remembers what it has merged, and a request waits its turn. A device goes on after its last answered request. Our first try still began anew if only the closing word was refused, which the test showed.

## Test

`TestARefusalDoesNotBeginAHandBackAnew`, and `BenchmarkHandBack` for [the time](../held-titles.md#the-time-to-open).

## Cost

A closed node keeps a stamp for each entry that it has merged.
