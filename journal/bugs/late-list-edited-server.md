# Editing a watched server cancelled a late list's revocation of its key

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A restore lacked the list that had replaced a server's stolen key. The tenant corrected the server's position, and then the list turned up. An agent with the stolen key was `confirmed`. An erased server stayed in the same way.

**Cause.** A server that was enrolled again since the listed change is left alone. A new position, region or kind of proof begins an enrolment too, though it inherits the key.

**Fix.** An enrolment that inherits its key keeps the time at which the name got it, in the optional member `key_since_ms`. Listed changes are held against that. Earlier releases ignore the member.

**Tests.** `TestNoRecoveryGivesAnAgentsKeyItsPowerBack` and `TestAnErasureIsMadeAgainThoughItsServersRemovalIsNot` now make such edits. The tester's script holds in both modes.
