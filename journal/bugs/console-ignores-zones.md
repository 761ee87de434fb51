# The console showed a green "confirmed" for a verdict that gates refuse

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** A check from inside an exclusion zone looked like any other CONFIRMED.

**Cause.** The page never read `zones`.

**Fix.** The badge is green only if a gate that wants what the ask did finds the subject clear. A verdict's page says what is known of the zones.

**Cost.** None. The overview still counts outcomes, which zones do not change.

**Test.** `console-zones.test.ts`.
