#!/bin/bash
# `bad_previous` has a caller ask again without the previous verdict, which clears travel. So no good verdict may get it.
# c2's machine is paused with its clocks, while the signing key is rotated with --force. It wakes to an ask with a verdict of the new key.
# CONTROL=1 lets its clocks run through the pause. RIGS names the folder of the testers' scripts. x86-64 only.
rigs=$(cd "${RIGS:-$(dirname "$0")/..}" && pwd)
source "$rigs/timing/rig.bash"
CLOCKS=all up
export REGIONCHECK_URL=https://127.0.7.11:8443 SHIFT=$rigs/cobalt/shift.py
py - <<'END'
from bettor import *
PAUSE = 30
check("US", coordinator=2)
c2 = open("c2.pid").read().strip()
machine = [c2] + subprocess.run(["pgrep", "-P", c2, "-f", "regioncheck.* worker"], capture_output=True, text=True).stdout.split()
nft = lambda text: subprocess.run(["nft", text], check=True)
body = dict(region="US", subject="alice", subject_key="ed25519:" + b64u(PUB), near_km=5000)
call("/v1/challenges", body, "north.key", 2)

for pid in machine: os.kill(int(pid), 19)
paused = time.monotonic()
nft("add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr 127.0.7.12 drop")
if not CONTROL:
    lose(c2=f"0 {PAUSE * 1000}")
    subprocess.run([sys.executable, os.environ["SHIFT"], "0", *machine], env={**os.environ, "MONOTONIC": str(-PAUSE)}, check=True)
rotated = rc("keys", "rotate", "signing", "--audit-key", "cluster/audit.key", "--force")
body["previous"] = check("US", near_km=5000)["token"]
if rotated.returncode or time.monotonic() > paused + PAUSE: setup_failed(f"the rotation: {rotated.stderr}")
time.sleep(paused + PAUSE - time.monotonic())
nft("delete table ip cut")
for pid in machine: os.kill(int(pid), 18)

first = call("/v1/challenges", body, "north.key", 2)[1]
print("on waking:", first.get("detail", "a challenge"))
if first.get("code") == "bad_previous": broken("c2 gave bad_previous for a good verdict")
ask("US", coordinator=2, near_km=5000, previous=body["previous"])
held("c2 took the verdict once it had the key")
END
