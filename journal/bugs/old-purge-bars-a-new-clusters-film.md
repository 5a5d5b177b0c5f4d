# An earlier cluster's purge barred a new one's film

An independent test found it, and [the ledger of purges](../purge-ledger.md) had caused it. A cluster was founded anew with the same keys, and a purged film was published again. Its first version had the same track, in era 1 again, so sites and serving nodes refused it.

We had thought of that case, and wrongly guessed that no site would outlive its cluster. A ledger now has its cluster's lineage, which restores keep, and is emptied when it hears of another.

`TestADeviceMovesToAnotherClusterOnlyWhenItIsEnrolledAgain` in internal/api/withhold shows it.
