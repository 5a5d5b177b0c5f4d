# A clock that was ahead for a moment erased events and tokens

An independent fault test found it. A node whose clock was 40 days ahead took one announcement and one token. It saved the calendar and the name's tokens without those that seemed over.

Both now go by [most nodes' clocks](one-wrong-clock-opens-a-title.md). For a lone node, neither is pruned until there are 500 events or 64 tokens, or the room is needed. A lone node with that many and a wrong clock still loses them.

`TestAClockThatIsAheadErasesNoEvent` in internal/rollout/fleet and `TestAClockThatIsAheadErasesNoToken` in internal/keep/origin show it.
