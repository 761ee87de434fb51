#!/bin/bash
# A coordinator whose own routes have failed answers retry-later, and spends no challenge that another can confirm.
# c2 loses c1, v1 and v2 at once. A check that c1 issued is submitted to c2, and then to c1.
# CONTROL=1 leaves c2 its route to c1. RIGS names the folder of the testers' scripts.
rigs=$(cd "${RIGS:-$(dirname "$0")/..}" && pwd)
source "$rigs/timing/rig.bash"
up
py - <<'END'
from bettor import *
if best("US", coordinator=2)["outcome"] != "CONFIRMED": setup_failed("the bettor is not confirmed")
lost = "{ 127.0.7.21, 127.0.7.22" + (" }" if CONTROL else ", 127.0.7.11 }")
subprocess.run(["nft", f"""add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}
    add rule ip cut in ip saddr 127.0.7.12 ip daddr {lost} drop; add rule ip cut in ip daddr 127.0.7.12 ip saddr {lost} drop"""], check=True)
time.sleep(6)
ch = ask("US")
reports = measure(ch)
first = call("/v1/verdicts", submission(ch, reports), coordinator=2)[1]
print("c2:", told(first), first.get("detail", ""))
if first.get("outcome") == "INCONCLUSIVE": broken(f"c2 signed {told(first)}")
second = submit(ch, reports)
if second.get("outcome") != "CONFIRMED": setup_failed(f"c1 gave {told(second)}")
held("c2 sent the caller on, and c1 confirmed it")
END
