# A request for a licence lost its custom data

Found by a model that read the code against vendors' manuals.

## How it showed

`x-dt-custom-data`, `dt-custom-data` and `http-header-CustomData` never reached the licence server, which takes the viewer's entitlement from them.

## Cause and fix

Only listed headers are passed on. These are now in the list. An access point of an earlier release still drops them, and cellular then has the last word.

The request's query is dropped too, and that stays. The operator's URL may hold a secret, and a parameter that any tablet could add would choose what that secret is used for.

The decoder of a request was also built anew for each. It is now built once.

## Test

`TestAViewersCustomDataIsPassedOn` in internal/api/licence.
