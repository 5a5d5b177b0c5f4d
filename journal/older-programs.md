# Programs of the release before the last

About 400 lines served only programs of c202f09c, and four known issues could happen only beside them. A fleet upgrades through aa21c153, so those lines went. What c202f09c stored still opens.

Both releases say protocol 2, so the number can't tell them apart. This one says 3, in a node's state and in a site's first beat, and the next can go by that.

| program | how c202f09c's is known | what happens |
| --- | --- | --- |
| origin node | It has no route for its clock | A node that starts beside it exits, and names the upgrade step |
| origin node that starts later | Its report has `KeepsLinks`, which aa21c153 dropped | It gets no report, so no link is made, and the others log the upgrade step. To exit then would let one old node stop a majority. A first try only refused in `admit.Linked`, and on real processes the old node served all the same, since it checks half of the links itself |
| access point | Its report lacks key 70, which aa21c153 always sets | Its stream is refused, with the upgrade step |
| tablet, publisher | Nothing in a hello, a look-up or an upload differs | They can't be refused |

The version string was the other way. It is a tag, a commit or `(devel)`, depending on the build, so it orders nothing.

The tablet no longer ends a view of a replaced version after a long wait. That was a guess, for an origin that didn't say whether the version had been purged.
