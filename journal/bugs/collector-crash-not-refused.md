# A border that took too much memory sometimes got an internal error

**Found by** `TestAFileThatTakesTooMuchIsRefused`, which failed once.

**How it showed.** In 5 of about 870 runs of that test's file, the parser ended with a segmentation fault, and not with Go's message for a lack of memory. The upload then got no refusal that named the cause.

**Cause.** Go's collector does not check that the kernel has given it memory for its queue of spans.

**Fix.** A crash in that queue counts as a lack of memory.

**Test.** `TestACollectorThatCrashesForLackOfMemoryIsARefusal`.
