# A change of region flags an honest server with slow answers

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A server with data is promised to a smaller region, which its two witnesses are outside. It is too near the border to be confirmed, and every slot counts as slow.

**Cause.** Its witnesses are kept under the new region. A verifier outside is given no limit, and its report is then taken for a missing one.

**Fix.** Until the server is confirmed under its new region or border, a witness whose report shows it to be no anchor takes no part. That also covers one just inside, whose limit no honest answer meets.
The witnesses are kept, so a withheld report or slot still counts. Dropping them would let a host stop its scoring with each upload of a border.

**Cost.** A host that redraws its border and then adds delay has those slots unscored. It is not confirmed meanwhile, and the next slot takes no point off.

**Test.** `TestWitnessesThatANewRegionLeavesNoRoomDoNotScoreAServer`.
