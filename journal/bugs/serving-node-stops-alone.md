# A serving node that sees a rollback stops alone

Found by an independent test of takedowns, on real processes.

Three voters were put back to before a purge. A node that only serves had the purge, saw the fork, and stopped. The voters went on, showed no fault, and played the film.

A node passed a fork on only when it was asked, and voters ask only voters.

A serving node that has stopped for a rollback now hands each voter both branches, by the route that devices use, and repeats that until the voter has taken them.

`TestAServingNodeThatSeesARollbackStopsTheVoters` has a cluster that is still behind, and one that has gone further. Both failed before. It costs nothing while the node serves.
