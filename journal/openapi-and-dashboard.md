# The OpenAPI description, and the dashboard

## The description
`docs/api.md` was the only account of the API, and nothing held it to the server. The description is now made from [the table of routes](roles.md) and the Go types in its rows.

| option | result |
| --- | --- |
| A file written by hand | The status alone has over a hundred keys. Each change would be made twice |
| A generated file, committed | It is stale whenever a type changes, and every such commit carries a large diff |
| Made at run time with kin-openapi's generator | Built first, and passed its test. But `roadside` grew by 3.3 MB, and a library under it spent 19 ms and 1.7 MB at each start. A drill starts a thousand |
| **Made at run time with google/jsonschema-go** | Chosen: 0.4 MB, 0.2 ms and 81 kB. It gives OpenAPI 3.1, which can also say that the credential is a client certificate |

kin-openapi stays as the test's validator, so the schemas are checked by other code than made them. A request's schema follows `strictjson`, and an answer's `encoding/json`.

`TestTheOriginKeepsToItsOpenAPIDescription` gives every command to a town, and reads every route after each. It checks all that passes, refuses keys that the description lacks, and wants
each operation to have succeeded once. A wrong type for an answer, a wrong type for a body and one role too many were each put into the table, and each failed a test.

What is left: keys have no descriptions of their own, nor texts such as `health` their lists of values. `docs/api.md` has both.

## The dashboard
The metrics could say that a line had stalled, but not why: its suspects were only in the leader's memory, for five minutes. They are now a series, `line_suspect`. That could be lines times sites in a power cut,
so only lines that stall or are refused have any, the worst first, up to 500. Six more figures for each line tell a crowd from a gap in coverage, and from weak cellular.

The test runs each of the dashboard's queries in a real Prometheus, against an origin with a dead radio on line 7, and each must find something. So a wrong label fails it as a wrong name does.
No Grafana was at hand, so the panels have never been seen drawn. Its foundation SDK (v0.0.22) read the file once: it found no unknown key or bad value, and only missed options that are left to their defaults.
