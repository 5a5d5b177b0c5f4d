# Roles, and one table of routes

## The problem
Reading the status or the viewing time took a credential that could purge, and so did each encoding machine. Who might call a route was written
in many places: two wrappers, and a check of its own in each route that looks at the caller again after a long body.

## One table
`internal/api/routes` has a row for each route of the operator's API: its method, path, roles, parameters, and the Go types of its body and answer.
The origin and the fleet register a handler under a row, not under a path. So a route without a row doesn't compile, and a second check
inside a handler (`routes.Upload.Check`) can't disagree with the first.

| option | why not |
| --- | --- |
| A framework that owns the handlers, such as huma | Commands have their own order of steps: check the caller, catch up, check again, read the body strictly, run once for a key. Errors have a released form. It would replace the little that is plumbing, and fight the rest |
| Handlers in the table | They belong to two layers, and to a term that comes and goes. `api` may import neither |
| Looking a row up by its path at the start | A missing row is then a panic in a test, and not an error of the compiler |

The routes of devices and peers are not in it. Their rules are not lists of roles: an open catalogue, or a revoked caller who may hand a list back.

## What a publisher reads
Publishing again keeps a title's shares, rungs, details and card, so it read the manifest at `/v1/blobs` and the card at `/v1/chunks`, as staff.
Letting the role through the viewers' guard would have made it a viewer at every access point too, with exceptions inside the embargo's rule.
It has two routes of its own instead, and that rule is untouched.

The card's route can't just give whichever chunk the manifest names as its card: a publisher writes manifests, and can read any
film's hashes. It gives only bytes that decode as a card, which begins with a header of its own.

A mistake on the way: the new routes first answered 404 for a lost manifest, as the old ones do. But so does an earlier release for a route that it lacks, and a publisher
that was upgraded too early would have dropped the title's shares and details with only a warning. A loss is now a 410, and a 404 stops the publish.

What is left: a publisher can open any title, by changing its dates or naming its chunks in another. That is publishing, and is logged.
Keeping publishers apart would need an owner for each title and a proof of possession for each chunk.

## The test
`TestEveryRouteWithEveryRole` has its own table, of every route of a leader, a follower and an access point, and tries each with six roles and none.
It also tries five methods on every path that the source names, so a route that its table lacks fails it.

Existing tests that changed:

| test | change | why it is as strict |
| --- | --- | --- |
| `TestOnlyOperatorsAndPeersGetIn` | The two routes that list titles moved from the operators' list to the monitors' | That is the new rule. Every other role is refused as before |
| `publish`'s fake origin | Two methods have new names, and give a 410 for a loss | So does the origin |
| `TestEnrolmentAndRevocation` | The refusal of an unknown role lists one more | |
| `operatorRoutes` | Rows for the new routes | |
