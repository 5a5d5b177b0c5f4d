# The tablet's parts

## The problem

Package `tablet` had 85 files and 13,000 lines. 23 types pointed back to `Tablet`, which had 80 methods, and its lock was taken at 120 places.
So anything could touch anything: a claim of viewing time held the lock that a chunk's hand-over needs, and the HTTP handlers read the radio.
133 bug files concern it, against 4 for `fetch`, which is handed what it needs. And one daemon is to serve many seats, while nothing said which state is a passenger's and which the vehicle's.

## What was done

The state was sorted by who may change it, and each group became a package with its own lock. [The architecture page](../docs/architecture.md#the-tablets-parts) has the map.

| | before | after |
| --- | --- | --- |
| packages | 1 | 14 |
| lines in the largest | 13,000 | 5,000, with the public API and the wiring |
| methods of the largest type | 80 (`Tablet`) | 50 (`engine`) |
| places that take the main lock | 120 | 76, all in the engine |
| types that point to `Tablet` | 23 | 1, which gives the catalog four calls |

It went in two steps. First the back pointers were replaced by hand, inside the one package, so that the compiler checked each cut.
Then a small program on `go/types` moved the files, exported exactly the names that crossed a border, and listed those that only tests wanted.
It also listed the imports between the future packages, so a cycle would have shown before any file moved.

## Choices

- **The engine keeps one lock.** Views, feeds, streams, gets, the chunks held and the radio are one state machine: a chunk that arrives for one view may evict another's and restart its stream.
  Locks of their own would change which interleavings can happen, and gain nothing, since no disk or network call is made under it.
- **The engine stays in package `tablet`.** In a package of its own, seats and the server could use its types directly. But about 60 test files look at its streams and chunks through a whole tablet,
  which would have exported some 70 fields. So seats and the server see it through the interfaces of `playback`. The price is a wide interface for a feed, 23 methods in three groups: the players' quirks need that much.
- **Whole-tablet tests stay whole.** Those that test one part moved with it. The rest had taken other parts' locks by hand. They now call a part's `probe.go` (320 lines in all), which the linker drops.
  Exporting the fields and locks would have been shorter, and would have undone the split.
- **The store has the policy, and a part its file's meaning.** Checks, time limits, a full disk, twins and "no folder" are the spool's. What a lost file means stays with its owner, because it differs:
  lost bookmarks are a warning, a lost count of cellular reaches the cap, and lost settings hide the catalogue.
- **A seat's age limit is an argument.** The catalog and the settings are shared, and are given the seat's limit with each question.

## What could differ

State that was read under one lock is now read under two in a few places: whether a site is in range and whether the cap is reached, or a report's figures and its line.
Each was already allowed to be a second old. A count of viewing time is still made under its two locks, in the same order with its save.

## For many seats

`seat.New` takes its own spool and age limit, and shares the rest. Still to be done: the server has one seat, `allViews` and the meter's restore ask only that one,
`Reserve` takes one seat's manifests for all, and `feed.replaces` takes any later view for the same passenger's.
