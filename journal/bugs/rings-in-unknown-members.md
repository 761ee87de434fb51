# Rings in a member that GeoJSON does not define were dropped

**Found by** an independent reviewer (a model) of the fixes to borders.

**How it showed.** A Polygon with its enclaves in `holes` was read without them, and with no word. Provers in an enclave could be confirmed.

**Cause.** An unknown member was searched only if the proper one was missing, and only for the formats' own names.

**Fix.** Any unknown member that holds three positions in a row, a WKT polygon, or a list under a name for rings gets the file refused. The refusal names the member.

**Cost.** A file that keeps a copy of its border in such a member is refused too, until that is taken out. Rings under an unknown name and in another notation, such as an encoded polyline, were missed until [the test was turned round](../unread-input.md).

**Test.** `TestNoRingOfAJSONFileIsDropped`.
