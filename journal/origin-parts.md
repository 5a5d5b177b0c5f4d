# The origin is parts that are handed what they need

## The problem

`origin.service` had 195 methods, with those of the `Node` that it embedded. Each `keeper` embedded the service, each `custodian` its keeper, and
`garbage` and `packer` their custodian, so one sweep's list of garbage had 265. Any of them could call anything, and no declaration said what a piece of code depended on.
[The first tidying](layout.md) had left these alone, and had split the catalogue only into embedded parts.

Methods are counted as `go/types` gives a pointer's method set, so what a type embeds counts.

| type | before | now |
| --- | --- | --- |
| `origin.service` | 195 | 6, which only make its parts |
| `keeper`, now `maintainer` | 222 | 27 |
| `bucketCustodian`, now `bucketBackend` | 253 | 31 |
| `diskCustodian`, `forkWatch`, `garbage`, `packer` | 199 to 265 | under 20 each |
| `origin.Node` | 45 | 39 |
| `member.Member` | 90 | 42 |
| `catalogue.Catalogue` | 148 | 34 |
| The catalogue's `Credentials` and `Library` | 66 and 63 | 36 and 33 |

The largest is now `packed.Store`, with 50. `TestNoTypeHasOverSixtyMethods` holds `keep/origin` and the packages below it to 60.

## The parts

`parts.go` makes them from the bottom up, and `Node.serve` starts them in the same order as before. A part knows only parts that were made before it.

| layer | parts |
| --- | --- |
| Outlast a connection to etcd | `bucketStatus`, `passChecker`, `chunkReader` |
| Reach the catalogue and the stores | `mirrorSync`, `blobStore`, `auditLog`, `settingsReader`, `manifestReader`, `bucketGuard` |
| Change the catalogue | `commandRunner`, `credentialIssuer`, `publisher`, `remover`, `examiner`, `lessor` |
| Look after a store | `maintainer`, with a `diskBackend` or a `bucketBackend`, and `storeHealth` above them |
| Answer requests | `accessControl`, `listMaker`, `lookupServer`, `objectServer`, `titleBrowser`, `backupSource`, and `router` above them |
| Check a node before it serves | `startup` |

`Member` has `selfRecord`, `surveyor`, `checker`, `diskWatch` and `spaceGuard`. Its two locks went into `selfRecord`, with all that they guard.
The catalogue's parts are named fields, as in `c.Library.Title(name)`. They still share the mirror and its one lock, since a revision must reach all tables at once.

## How

A script listed the fields and methods that each method used, and the parts were chosen from that list. A second moved the methods, rewrote each call by
its type, and gave each part just the fields that its methods use. So bodies changed only in how they name things, but for three places.

| place | why | what was done |
| --- | --- | --- |
| `adoptBucket` | It went through the keepers to find the shelves, and the keepers call it. This was the only cycle | It is handed the two shelves, and takes them in the same order |
| `Host` | Parts read what the mounted part sets there, but through `Services` it leads to every part | Those fields are `Hooks`, and parts get only that. The host is made with the parts, and gets its era where it used to be made |
| `Services` | One type had to have all its methods, and a struct that embedded the parts would have had their private ones too | It is a union of small interfaces, each of which one part meets |

## Words

| was | is |
| --- | --- |
| keeper | maintainer: it heals, sweeps and scrubs one store |
| custodian | backend |
| grave, plot, burial | tombstone, batch, compaction. The tables are still stored as `graves` and `gravedates` |
| timekeeper | `clockWatch` |

Older entries of this journal use the old words, and so do the names of the tests that they cite. `Grounds.Keeper` and `trust.Keeper` belong to `api`.

## Left as it is

| what | why |
| --- | --- |
| A few parts are handed functions of `Node`: `Nodes`, `Ready`, `Outage`, `catchUp`, `peersOnly`, `ownLayout` and `copyTrack` | The first four ask about the whole node, whose health depends on the parts in turn. A part gets the one function, and can reach nothing else by it |
| `borrower`, `folder` and `metrics` point back to `Node` | They are the node's parts and not the service's. The first calls `Node.serve`, and the last reads the current service |
| Most parts get the whole `*Catalogue` and `*Config` | Both are below them. Handing over only `Library` or `Shelves` would now be a small change to each |
| `Catalogue` embeds its mirror | `Sync`, `Update` and `Era` are about the whole of it |
| All parts are in one package | Their unexported helpers would have to be shared out first. So only review keeps a part from being handed its owner |

## Tests that changed

None asserts anything else. Five files of internal tests made a `service`, a `Node` or a `Member` by hand, and now make the part that they test.
Those that call the catalogue name its part.

In one run of all the origin's tests, at a load of 200 to 270 on 32 cores, 455 passed. `TestAimedDamageToAStoppedNode` and `TestAPartnerSendsNothingToTheThirdUntilItIsReleased`
failed, for want of a majority in time. Both run on real clocks, and at about half that load they passed with the code from before and after, side by side.
With the parts' names taken out, the bodies of `Member`'s methods are the same, but for one renamed variable and three that now forward.
