# A district could steer the terminal, and another site's page could give commands

Both were suspected by an independent test of the operator's commands, by a model, and shown by the tests below.

## How it showed

`roadside aps` printed a district's control characters as they were. The origin obeyed a `text/plain` POST with the headers of a cross-site request, as a browser that holds an operator's credential would send it.

## Cause

Only the audit log quoted such text, and no route looked at where a request came from.

## Fix

The list of access points quotes it too. Every command is checked by Go's `CrossOriginProtection`.

## Test

`TestADistrictCannotSteerTheTerminal` in internal/cli, and `TestAnotherSitesPageGivesNoCommand` in internal/fleet.

## Cost

None.
