# Stocks crowded out viewers' look-ups

Found by an independent test of [an earlier fix](stock-gets-nothing-on-a-long-backhaul.md), which had caused it.

## How it showed

Thirty tablets filled their stocks at a site whose backhaul had a round trip of 0.6 s. Of a viewer's 25 look-ups, 18 got a 503.

## Cause

Each chunk of a stock needs a word of the origin, and a tablet keeps up to eight requests open. Those questions shared 32 places with the look-ups.

## Fix

Questions that show no pass have 32 places of their own. One run each, on the real programs:

| | look-ups that failed | a view's opening | chunks in the 30 stocks | least and most in one |
| --- | --- | --- | --- | --- |
| before the earlier fix | 0 of 16 | 1.8 s | 1,544 | 48, 54 |
| now | 0 of 23 | 1.2 s | 1,754 | 0, 123 |

## Cost

A site may have 32 more small requests open at the origin. Those that it sheds count as `passless` in `roadside_ap_shed_total`.

## What is left

The stocks at such a site fill unevenly. By reading, a tablet whose question is shed rests, while the others keep eight open.
A queue that sheds nothing was not tried: its questions would run out of time on their way, which could pass for a dead backhaul.

## Test

`TestStocksTakeNoPlaceFromAViewersLookUp` in internal/offer/ap, which failed before.
