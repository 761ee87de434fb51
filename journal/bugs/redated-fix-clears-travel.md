# Another date on the same position cleared impossible travel

**Found by** a tester of the clients, a model. It came with [rule 4](travel-ignores-fix-dates.md), and was never released.

**How it showed.** A bettor was refused 20 km from the last position, and passed there a second later with a `measured_at` 110 s ahead. A date 110 s back did the same.

**Cause.** Both positions' dates added to the time allowed, and a bettor can choose the later one after seeing the refusal.

**Fix.** Only the origin's date adds time, and only if it is before its challenge.

**Cost.** A cached position that is older than the origin gets no allowance for that. It matters only above 300 km/h.

**Test.** `TestANewDateClearsNoDoubt` in `internal/protocol/decision`.
