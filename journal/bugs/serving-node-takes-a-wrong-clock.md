# A node that only serves went by one wrong clock

An independent test of [the shared clock](one-wrong-clock-opens-a-title.md) found two ways, and each opened an embargoed film.

- It had read only the one voter that was fast, and took that for the median. That fix had caused this. Its own clock now counts until it has read every voter.
- Its `--peers` spelt the voters otherwise than they did, so they refused its calls for clocks and purges, and still lent it their catalogue. Only a voter now names the address that it means.

`TestANodeThatOnlyServesTakesNoSingleVotersWordForTheTime` and `TestOnlyANodeWithNoVoteMayKnowAVoterByAnotherName` in internal/keep/origin show them.
