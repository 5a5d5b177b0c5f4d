# An age limit cancelled *Forget me*

**Found by** an independent fault test, in Chromium.

**How it showed.** With the box down, *Forget me* looked done. An age limit that was chosen next replaced it, and the next passenger saw the bookmark. The search text and the page's language stayed in any case.

**Cause.** The page's outbox kept one change for each path, gave up on most errors, and showed nothing of what waited.

**Fix.** What the passenger asks for is a *wish*. Wishes go in their order, none is given up, the page says while one is open, and no film begins meanwhile. *Forget me* has an ID, so that its repeat spares the next passenger. The ID is the page's own: with the box's word for the stay, a tab that was out of date would have got a 200 and forgotten nothing. The screen is cleared whenever the seat is forgotten, by whomever.

**Tests.** `TestForgetMeIsShownAsUndoneUntilItIsDoneAndComesBeforeTheNextAgeLimit`, `TestAForgottenPassengerLeavesNoSearchOrLanguageOnTheScreen` and `TestARepeatOfForgetMeLeavesTheNextPassengerAlone`.

**Cost.** An open wish is lost if the page is closed, which its message warns of.
