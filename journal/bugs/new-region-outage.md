# A tenant could still make the service's outage, with a new region

**Found by** an independent reviewer (a model) of the fixes to watched servers.

**How it showed.** It moved a stopped server to a region of its own that no verifiers cover. The server was not flagged, and the statement listed an outage of a healthy service.

**Cause.** A border counted as untried only if it changed while the region had servers.

**Fix.** A tenant's own border is also untried when the region gets its first server. Those that 0.4.0 watched are taken as tried.

**Cost.** It hid [real outages of a new border](new-border-no-outage.md), until that was fixed.

**Test.** `TestABorderThatWasDrawnBeforeItsFirstServerMakesNoOutage`.
