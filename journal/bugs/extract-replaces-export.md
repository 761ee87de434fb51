# An extract replaced an export that was made while it ran

**Found by** a reviewer (a model) of the fixes to exports, before any release had it.

**How it showed.** An extract was held up, and a whole export was written to the same name meanwhile. Both exited with 0, and only the extract was left.

**Cause.** An extract had begun to wait in a temporary file. It looked for its name only at the start, and the rename at its end replaced whatever was there.

**Fix.** It creates the name exclusively just before the rename, and is refused if that exists. A run that is killed between the two leaves an empty file.

**Test.** `TestAnExtractReplacesNoFileThatWasMadeMeanwhile` in `internal/cli`.
