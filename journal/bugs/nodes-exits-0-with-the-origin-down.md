# A script could not wait for the origin's nodes

Found by an independent test of the upgrade steps, by a model.

## How it showed

With two nodes of three killed, `roadside nodes` printed "no answer" twice and exited 0. The manual has an upgrade wait on that command, so `until roadside nodes; do sleep 5; done` went on to stop the next node.
`status --wait` waited for good on an origin that was down.

## Fix

`nodes --wait` returns once every node is serving and healed. It and `status --wait` take a `--timeout`, after which they exit 1 with what they last saw.

- A plain listing still exits 0: it has listed, and monitoring scripts parse it while nodes are down.
- There is no default time limit. A release takes six hours and a large node heals for days, so any default would fail sound scripts.

## The other commands

We ran 45 command lines with mistyped names, empty lists and impossible times against a real origin, and read the rest.

| command | before | now |
| --- | --- | --- |
| `credentials revoke` of an unknown name | 0, with a warning | [1](revoke-of-a-mistyped-name-says-revoked.md) |
| `keys rotate` that only wrote a damaged `origin.pem` again, before any step | 0 | 1. One that finishes a step that was cut short has done what was asked |
| `origin --trial`, once every node has been killed | 0 | 1 |
| `forecast` of an unknown title | 0, in silence | 0, and says so. A forecast may rightly come before its title |
| any command whose output is a full disk | 1 | 1. An old note said otherwise of `credentials token`, and was out of date |

## Test

`exit_test.go` in internal/cli, and `TestRotateTakesAStepOrSaysThatItTookNone` in internal/rollout/fleet. The trial's exit status has no test.
