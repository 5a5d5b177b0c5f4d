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

## The 293 MB

I took it for the cost of 1,024 connections and their streams. `BenchmarkFlood` showed otherwise: memory rose by about 65 kB for each connection that had
ever come, while only 20 were open. When an HTTP/2 connection ends with a stream open, net/http stops its idle timer and then starts it again, which
keeps the connection for two minutes. So did every vehicle that left in mid-chunk. The server now has no idle timer, and its own sweep closes idle connections.

Peak MB of `roadside-ap` with a city's share, under 3,000 connections, on four cores. One run each, and the honest tablet was served every time.

| each connection | at first | no timer; 512 connections, 384 requests | 384 and 320 |
| --- | --- | --- | --- |
| is silent | 73 | 53 | 48 |
| asks for 250 chunks | 107 | 69 | 60 |
| asks for 250 blobs | 250 | 58 | 53 |
| begins 250 hellos | 182 | 41 | 39 |

## Many connections from one device

| option | why not, or why |
| --- | --- |
| One quota for a credential, or for an address | Locks out a fleet that shares it |
| Only a device's first few connections get quotas | The ninth tablet behind a gateway gets nothing, however idle the others are |
| **Bound the open requests of a device and of a credential, while someone else is asking** | A fleet that is alone loses nothing, and one that isn't still has more open than the radio sends |

Requests that are already admitted run on, so a newcomer may wait for some of them. Stagings are bounded only for each connection and in all.

## Revocations after a restore

Access points still held the newer list, but a backup did not record which version it had, so the origin could not tell a newer list from an older one.

| option | why not, or why |
| --- | --- |
| Never forget a revoked serial | Revoking goes by name, with no record of what was issued. And a name that is enrolled again must get in |
| Record the list's version in the backup | Fails when one backup is restored twice, and can't tell what was changed since the restore |
| **Give each entry its era and revision, and sign the whole list** | The later entry stands, so lists may come in any order and from anyone. A stolen access point can only repeat what the origin once said |

Until the first list comes back, a restored origin lets in what the backup did. Waiting for one would stop a restore in a city with no access point up.

A damaged file used to count as an empty list. Refusing everyone is safe, but would let one flipped bit stop an access point that is cut off. So it keeps two copies.
