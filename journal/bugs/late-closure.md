# A late list left a tenant open, or without its countries

**Found by** a reviewer of the design (a model), by reading.

**How it showed.** The tenant was edited after a restore, and a list then came with its closure. It stayed open.

**Cause.** Both were listed only as a copy of the entry, which a later edit outranks.

**Fix.** Both are listed by their meaning too. A late list closes and limits, and never opens or lifts a limit.

**Cost.** A tenant that was closed and opened again since the restore is closed once more.

**Test.** `TestALateListClosesAndLimitsATenantThatWasEditedSince`.
