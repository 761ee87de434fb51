from more import *

program["default"] = OLD
store(); up(3)
program["tool"] = RC
how = ["copy", *creds("l1"), *archive] if CONTROL else ["fetch", archive[1], "copy", "--recovery-key", "cluster/recovery.key"]
if show("backup", *how).returncode: setup_failed("the copy")
program["tool"] = OLD
if (r := show("backup", "check", "copy", *archive)).returncode: broken("0.8.0 cannot read a copy of a cluster at version 4: " + out(r))
held("0.8.0 reads it")
