# A leader whose clock was ahead took open titles out of the city

An independent fault test found it. With a clock 30 days ahead, the leader found five licences ended. The sites deleted every copy, and the status was `settled`.

The leader read the dates by its own clock. It now goes by [most nodes' clocks](one-wrong-clock-opens-a-title.md).

`TestTheLeaderGoesByMostNodesClocks` in internal/rollout/fleet shows it.
