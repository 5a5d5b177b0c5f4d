# Sites and the list of what is withheld

A site knew what was withheld in four ways: a ledger of revocations, one of purges, tablets' hearsay about revoked sites, and the purges named in look-ups that it had passed on. Each had its own rule for whose word counts, and for how long. It now keeps the one signed list, and asks it.

## No pass is doubted

A pass from before the origin's last purge or restore was *doubted*, whichever title it was for. The origin was asked, a verdict waited 60 ms for it, and the pass was honoured if no answer came. That needed a second table of passes for each connection, a memory of which had been refused, and questions that could be shared only if they had shown a good pass.

The list has every purge, so the question adds nothing, and all that went. After a purge, other titles' views no longer cost the origin a request for each contact.

One thing changed. A pass for a version that a restore has only lost was refused while the origin answered, and now goes on from the sites' copies. That is the rule: only a purge or a revocation ends a view. A purge of the title covers such versions.

A request with no pass still asks the origin, since the list says what is closed, and not what exists. The list overrules the yes of a node that is behind.

## A look-up brings the list up

A look-up names the list's version. A site that is behind fetches the changes before it answers, and then checks the caller again. So a tablet can't open a film through a site that has yet to hear of its revocation. It costs one round trip, and only between a change and its arrival by the stream.

To answer first and fetch afterwards would be quicker by that much, and would give a revoked tablet one more pass.

## Tablets' word is kept

Hearsay was never saved, and counted only until the origin was heard, since it might be an earlier cluster's. Parts now name their cluster, so a tablet's word is as good as the origin's.

A tablet's word that it has handed back all is not passed on. It would arrive under the site's credential, and count as the site's.

## Confirming a purge

| option | why, or why not |
| --- | --- |
| The purging node asks every node about its streams | A node that is cut off can't be asked, and its sites are the ones that matter |
| Each summary has every site's version | No state, but 4,000 entries four times a second from each node, by arithmetic |
| **Sites report each change, and nodes pass it to the leader** | The leader already knows who is up. A summary that is lost, or a new leader, is made up for with the site's next load, within 10 s |

A site beats at once after a change. The purge waits for the sites that are up or reconnecting, for 20 s at most, and names all that have not confirmed. A site of aa21c153 can't confirm, so it is named and not waited for. If no leader answers, all are named: the purge is in force, and to fail it would be untrue.

## Another cluster

A first idea was to go by the cluster in a stream's first beat. But a site that has just been enrolled again still has the old list then, and would be refused for good. So a site names a cluster only once it is bound to it under its present credential.

Such a site doesn't know whom the new cluster has revoked. So it asks that origin nothing for a tablet, and honours none of its passes. Its own cluster's views go on.
