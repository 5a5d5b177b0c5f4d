# What the status says

## Figures that stood still

Status showed "64% not met in time" 14 minutes after the last tablet had stopped, and counted eight standing tablets as one to three.

| figure | was | is |
| --- | --- | --- |
| late share | a mean over 200 requests, so it moved only when one came | counts over the last minute. The fleet's is of all requests, no longer weighted by crowds |
| crowd | each arrival added the stay that it expected, up to 60 s, and nothing after that | the time that viewing tablets were in range, over the last 30 s |
| tablets, in the status | the crowd | the same measure of all that are connected |
| cellular at a site | the last six tablets' word, however old | forgotten after five minutes |

The crowd leaves out tablets that ask for nothing, since tablets ahead divide the radio by it, and a depot of idle buses takes no airtime.

A count of open connections was the obvious way, and was not built. A vehicle leaves without a word, and its connection lasts 8 s more: 40% too
many at stays of 20 s. A mean over a window can book the departure at the last byte heard, once it is noticed. Those not yet noticed add
about 5%. Both figures are arithmetic. The simulator books departures at once, and so lacks that 5%.

Tablets read the crowd, so it changes what they fetch. Cities of 1,500 access points, one run each, with the crowd and the cellular change together:

| `roadside sim` | late share, before | after | viewing loss, before | after |
| --- | --- | --- | --- | --- |
| plain evening | 1.06% | 1.05% | 0.0002 | 0.0002 |
| street evening | 18.57% | 18.13% | 0.0806 | 0.0786 |
| street rush | 21.92% | 21.32% | 0.1003 | 0.0995 |

The shares of radio and backhaul did age, by half in 83 s, and I first left them. A run with eight real tablets then showed "0 tablets, backhaul 33%"
75 s after they were killed. The status now has the last 30 s. The slower means stay in the bulletin and the fill floor, which were tuned on them.

## The wrong cause

A node that knew no leader said "electing", also when no election could end. It now checks its own majority before it passes a request on, and
without one asks every node for its reason: the one that is asked seldom holds the cause. The check comes first since a paused leader stays on
record, and a request passed to it would only time out. It costs one linearizable read for each such request.

An origin on an empty folder can't tell by itself that it is not new. Access points can: one that has a good credential and is not registered
was enrolled under records that are gone. So that is a problem, which raises an alert, and plain emptiness is only a warning. `/readyz` stays 200, or
a new cluster behind a balancer could never be filled.

The page and the command each had their own rules for the headline, and neither looked at service. The leader now puts one in the status.

## The headline and the page

The status and the page begin with the same headline: what the leader is doing, and then any origin node or access point that is down, a late
share above a quarter, [passengers](../docs/passengers.md) who stall for over 2% of the time, and radios that are quiet or slow.

The page follows the cluster by itself. It dims, and says why, within a second or two of an origin that refuses, and within
4 s of one that is silent. Its backhaul figure counts viewers and filling together. It lists the access points that are down, most late or have a faulty radio,
and finds any by name, district or state.
