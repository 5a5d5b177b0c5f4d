# How a tablet goes by the list of what is withheld

## The problem

A tablet had three records: its own ban, the purges that look-ups had shown, and the revoked sites. The first two were inferred from answers that carry no order, so most of their code worked out which of two answers was the later.
Three faults were left that no such care could mend:

- A held film played on after its purge, until the tablet happened to look that title up.
- A site that had not heard of a revocation lifted the ban, by passing on one look-up.
- A site's refusal was not signed, so a tablet without cellular could not go by it.

## What replaced it

`withholding` puts each question to the list, and `listKeeper` fetches and hands on its parts. Neither is handed the tablet. A view keeps the grant that it began by, and `feed.barred` asks the list before every chunk.
The ban is the list's entry for the tablet's own credential.

| question | options | chosen, and why |
| --- | --- | --- |
| When is a list that is behind fetched? | Before the view begins, or beside it | Beside it. The answer allows for every entry up to its version, so waiting would add a round trip and decide nothing. A start waits only if the list in hand bars it, or the tablet has a view of another version of that title |
| Over which link? | Whichever answered, or the site first | The site, and cellular 2 s later. Cellular is HTTP/1, so a request beside a start could take its connection and cost it a handshake |
| A film that needs no link | Never ask, ask before each chunk, or ask in the background | In the background, only while a player takes chunks and nobody has named a version: 10 s at a site, a minute over cellular. [A cut-off site's word](withheld-check.md#what-was-closed-later) does not put off the second. A viewer out of range already reports every 45 s |
| A refusal with no entry | A ban, as before, or none | None. A restored origin refuses sound credentials for a while, which used to end their views |
| A tablet enrolled again, with its old ban on disk | Wait for the later entry, or set the old one aside | Set it aside until the new credential has met the list or a signed refusal. The first version waited, and so kept a view ended on a tablet with no link |
| Both copies of the list damaged | Play on, as before, or hold | Views from before the start are held, since the tablet may have known of a purge. Any site brings the list, so they still outlive the origin |
| The old `purged` file | Turn it into entries, or keep reading it | Keep reading it until its views are gone. The origin used to forget a purge after 26 hours, so the first whole list would have lifted older ones |
| Another cluster with the same keys | Only after a new enrolment, or also when it opens a title | Both, since a shared credential is never enrolled again |

## What the first version missed

- After a rotation's third step a revoked tablet is a stranger on every route but the renewal. That refusal now carries the entry too.
- A title's mark was made from its name as asked, and a look-up may spell the accents another way.
- A site tells a caller with no credential nothing but its own entry. So a tablet whose old cluster had revoked the only site in reach could never learn of the new one. After a new enrolment it shows that site its credential once, for the list alone.
- Handing back was tried once a contact, which is never again for a tablet that stands.

## Measured

Real processes on loopback, one origin node and one site, on four cores of a busy machine. Each figure is of 150 starts, with both tablets at the same upgraded servers, in turns.

| start, median and 90th percentile, ms | aa21c153's tablet | this one |
| --- | --- | --- |
| first turn | 3.4, 4.7 | 3.2, 4.6 |
| second | 3.4, 4.4 | 3.4, 4.7 |
| third | 3.6, 4.8 | 3.6, 5.0 |

In one run, a held film stopped 0.6 s after `purge` returned on a tablet that stood at a site, and 0.2 s after a start at a site with the origin down. With no cellular, a revocation stopped one after 0.6 s.

## What is left

- A tablet with no link hears nothing, and plays what it holds.
- A cut-off site answers with its old list, and a tablet that stands there does not also ask the origin, unless it looks a title up.
- A purged film's chunks stay in the spool until their room is needed.
