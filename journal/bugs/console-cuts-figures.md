# The console cuts a figure at 320 px, and is silent while a sign-in hangs

**Found by** the tester of the console, a model, in Chromium.

**How it shows.** Beside a long site name, "62" flagged reads as "6". A sign-in at a coordinator that hangs shows nothing for 12 s.

**Cause.** The name and the bar had least widths that left no room. The sign-in showed only failures.

**Fix.** Both give way on a narrow page. A sign-in says after 1.5 s that it is waiting.

**Tests.** In `sdk/typescript/test`: "a long site's name leaves room for its figures at 320 px" and "a sign-in says that it is waiting for a coordinator that hangs".
