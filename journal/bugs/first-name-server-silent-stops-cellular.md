# A silent first name server stopped all that dials by name

Go's resolver gives a server 5 s before it asks the next. Every dialer had 5 s in all, and the origin's client gives a node 2 s. So the look-up was always given up first, and nothing was remembered.

`wire.Dialer` now looks a name up in a task of its own, which outlasts the dial. The next dial has the addresses. With earlier ones in hand it waits 200 ms for fresh ones, so a name that moves is still followed.
They are dropped only when a server says that the name is gone. Resolving by hand loses the standard dialer's racing of addresses, so the mobile package's own moved to `wire.DialFirst`, and serves both.

Not taken: shorter deadlines through `Resolver.Dial`, which would fail on a link with a long round trip, and would turn the system's resolver off.

What is left: the first dial of each name still takes the 5 s. etcd's links between nodes and the S3 client have dialers of their own. The latter waits 30 s, which is enough.
