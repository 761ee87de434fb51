# The refusal of repeated flags broke completion and `--weight`

**Found by** a tester (a model), beside the program of 0.7.0. No release had it.

**How it showed.** A shell could complete no flag. `plan --weight US-OH=3 --weight US-PA=2` was refused, though 0.7.0 kept both.

**Cause.** The check parses the command line again. A request for completion holds another command's flags, and a map is no list to the flag library.

**Fix.** A command that parses no flags is left alone, and `--weight` may be repeated. No command or request in 0.7.0's manual repeats a flag or a parameter that holds one value.

**Test.** `TestAFlagThatHoldsOneValueIsNotGivenTwo`.
