# A page that was loaded ahead stayed blank

**Found by** an independent review of seats, in Chromium.

**How it showed.** Chrome loads an address that is often typed ahead of time. It got the page, and 403 for its scripts, and then showed that.

**Cause.** A request with `Sec-Purpose` counted as another site's, and another site may link to `/`.

**Fix.** All such requests are refused, `/` too, so the browser loads the page when it is opened.

**Test.** `TestAPageThatWouldGetNoScriptsIsNotLoadedAhead` in tablet. It cost nothing.
