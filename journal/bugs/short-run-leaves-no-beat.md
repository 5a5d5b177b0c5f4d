# A node that ran for under a second accepted an etcd that had gone back

An outside etcd and one node's folder are put back together, while a second node was away. Those two then serve the old data, which is a known issue. The third must stop them when it returns.
Once, on crowded cores, it joined them instead, and a withdrawn film stayed live. The known issue's test failed in its last line, and then passed 16 times.

A node tells an older etcd by three counts: revisions, changes of the catalogue, and its own beats. The other two nodes' later work makes up the first two.
Its first beat came a second after its start, and in the test it ran for less. So nothing was left to tell by.
With five titles published before its return, `TestANodeThatRanOnlyForAMomentKnowsAnEtcdThatWentBackAndOn` failed 6 of 6 times.

A node now beats once before it serves. If that fails it serves anyway, since a full etcd takes no writes, and then nothing is acknowledged either.

| other way | why not |
| --- | --- |
| Have the test wait for a beat | It would hide the hole |
| Beat at once, beside serving | A write could still be acknowledged first |
| A beat in every write | It would close what is left, but puts a second key into each transaction. Not tried |

What is left, by reading: a copy of etcd taken after a node's last beat, in the last second of its run, can be made up for in the same way.
That now takes `--trust-disk`, since [the other two no longer start by themselves](outside-etcd-goes-back-with-a-folder.md).
