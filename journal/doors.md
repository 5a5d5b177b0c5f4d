# Who gets in, and how much they may take

## The problems

Anyone who reached the origin or an access point could read every title. And no server had a limit on a client
that stopped reading or sending: a few connections with 250 streams each could use up an origin node's descriptors, or
an access point's memory. `/v1/blobs/` also gave out chunks, with no admission.

## The credential

| option | why not, or why |
| --- | --- |
| A signed token in each request | Whoever sees it can use it, and every access point in the street sees it |
| A token for each contact, from the origin | A further round trip, and no viewing with the origin gone |
| **A client certificate** | The server asked for one already. Revocation, enrolment and curl work as for the other roles |

The certificate goes in the client's second flight, with its first request: 625 bytes where there were 121
(`TestACredentialTakesNoFurtherRoundTrip`). It has a name, so a tablet withholds it from an access point that it knows to be
revoked, and now keeps that list across restarts.

A fleet may share one credential. So the rate limit, which went by credential, had to go by address too for tablets.
The quota for each tablet still goes by connection: a gateway's address or a shared name would lump honest tablets together.

Whether the catalogue is open is a flag of the origin, which access points follow. A flag on each of them would take 12,000 restarts to
close it. A setting in etcd would have to be written after the first node is upgraded, and that node would refuse tablets until then.

## The limits

None of these was built, for the reasons given:

- `WriteTimeout` and `ReadTimeout` bound a whole request. A fill that yields to viewers is rightly slow, and an admitted chunk waits for its turn.
- A deadline for each write lets a client trickle for ever.
- A cap that refuses newcomers is how a crowd locks others out. The access point's 1,024 connections were such a cap.
- Resetting the one stalled stream frees nothing if the client isn't reading, since net/http holds the stream until the reset is written.

So a request has a stopwatch that runs only while the server waits for the client, and starts again after each 32 kB. Connections
and requests have seats, and a newcomer takes the seat of the client that is most to blame, out of a sample of 64. That closes its connection.

Two waits lie outside the handler: net/http sends the end of a short HTTP/2 answer, and reads the rest of an unwanted body, after it has
returned. Both are covered. A vehicle that leaves in mid-transfer is found by `TCP_USER_TIMEOUT`, since keep-alive probes don't run
while bytes are unacknowledged. A paused player also stops reading, and must not be cut off, so the tablet's own server waits 12 hours.

## Measured

One access point on four cores, with 3,000 connections opened one after another from the same address as an honest client, which asks
for a manifest 60 times meanwhile. One run each. It starts at about 35 MB.

| each connection | honest requests served, at first | with the rule for one connection | peak MB, with the rule |
| --- | --- | --- | --- |
| is silent | 60 | 60 | 80 |
| asks for 250 manifests and reads none | 18 | 60 | 293 |
| begins 250 hellos and sends no body | 17 | 60 | 224 |

With 40 such connections it has 60 MB and 47 MB after 45 s. At full load (`BenchmarkCity`) it peaked at 35.5 MB before and 35.9 MB after,
with 92.8% of the radio used in time in both.

## The wrong guess

It seemed enough that a seat yields after 0.25 s of waiting, or to a host that holds less than half as much. But a flood takes each seat the
moment it may, so a client behind the same address nearly always found none that was old enough. A connection with many stalled streams now yields at once.

## Left open

A restore from backup undoes later revocations. Access points still hold the newer list, but a backup doesn't record which version it has, so
the origin could not tell a newer list from an older one.
