# An outside etcd that could not be reached gave only "context deadline exceeded"

A lead from an independent test of the stores, by a model.

## How it showed

`salvage --etcd` said no more than that when etcd wanted a client certificate.

## Cause

gRPC names the last connection's failure, and etcd's client puts the context's error in its place.

## Fix

A call that runs out of time with no connection keeps gRPC's words, in a node too. They are mostly `tls: certificate required` or `tls: bad certificate`. TLS 1.3 refuses a client after the handshake, so if its first write loses a race they are `broken pipe`.

## Test

`TestACallThatFindsNoConnectionSaysWhy` in internal/origin/outside.

## Cost

None.
