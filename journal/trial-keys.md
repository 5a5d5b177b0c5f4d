# Another cluster's word counts for nothing

## The problem

`restore --trial` drew a new lineage, and kept the real keys. Only the list of what is withheld names a cluster. Certificates, steps of a rotation, settings, placements and receipts name none, and an independent fault test found [a way for each](bugs/trial-reaches-the-real-cluster.md) to reach the cluster in service. The worst let an operator who existed only at the trial purge a real film.

## A trial has unrelated keys

| option | verdict |
| --- | --- |
| Name the cluster in everything that is signed | A certificate would need it too, and every kind that is added later. A new placement signature would also be refused by the last release's tablets |
| Rotate the keys at the trial | Devices follow a rotation, and then refuse the real origin |
| A trial gives out no credentials | No site or tablet could be tried, and its nodes would still hold the real keys |
| **A new root** | Chosen. The handshake refuses everything at once, in every release |

Manifests are named by their hashes and signed only in a look-up, and a leader signs the active placement again, so nothing in a backup needed signing anew. The trial drops the rows that speak of the old keys, and founds itself with its own on record.

That it is a trial is in its root's name, and not in its catalogue. So it outlasts a salvage, a rotation and a backup of the trial, and needs no new record.

Reading the restore for other things that a trial touched showed three. It noted its era beside the real keys, and in the backup. It also advised emptying the outside etcd, which may be the real origin's.

`restore` has no default between `--trial` and `--replace`. [An earlier entry](withheld-by-title.md#a-trial-restore) weighed only which default to have.

## Clusters that share keys all the same

A pilot that is founded anew on empty disks still does, and so does a trial of an earlier release. `Cluster.Differs` is the one test.

| what | how its cluster is known | what is done |
| --- | --- | --- |
| settings | Signed with them | Another's are refused. At a change they count as lost, so nothing is listed until the new origin has told its own |
| placement | The welcome of the site that brought it, saved beside it | Another's is refused, and the old one forgotten at a change |
| claim | The tablet names its own | Another origin answers 409, and another's site settles nothing |
| lease, pass | Their list's version | Refused by the tablet, and by the origin as sites already did |
| a serving node's list | Its version | Dropped. A voter still takes the revocations, since an operator put that file there |

A placement's cluster is not signed, since the last release's tablets would refuse a new message. So a stolen site can replay another cluster's record, which costs tablets their placed copies until a rotation. No wrong byte follows.

**A view ends when its tablet leaves its cluster.** The tablet forgets that list, so it could not hear a purge. [The way back to a first cluster](withheld-heirs.md#back-from-a-trial) patched this for tablets with cellular, and is deleted. Going back at a site's word stays ruled out for the reason given there.

## People's credentials

The first table turned down naming the cluster in *everything*. That left [a pilot's operator in command of the real origin](bugs/pilots-operator-commands-the-real-origin.md), and for people's certificates alone the objections don't hold.

| option | verdict |
| --- | --- |
| Take only credentials that are on record | It locks out whoever enrolled after the restored backup, and `credentials issue`, which is the way back in |
| Name the era too | A restore would end every credential |
| **Name the cluster in a URI of the certificate** | Chosen. A restore keeps the cluster, and release 6 ignores the URI |

Anybody may send a certificate for renewal, and its signature is not what counts. So a renewal that only copied the name would let its holder leave it out. The origin writes its own name into each that it has enrolled, which also brings release 6's in at the next rotation.
Credentials from `init` and `credentials issue` name no cluster, since whoever has the keys' files commands every cluster with them. Nor do devices', which have their own ways of going over.

## What it cost

- Each `restore` needs one more flag. A trial needs its own `--keys`, `--credential` and bundle, and devices on empty folders.
- Views that began before a tablet changed cluster must be begun again.
- Up to 10 bytes in signed settings, a claim and a tablet's saved placement. The last release ignores them.
- A look-up takes three more uncontended locks on the tablet. We did not time that.
