#!/usr/bin/env bash
# The backup keeps up "even through several restarts in a row", and its age is reported. The bucket is healthy. Every
# replica loses power twice, about 18 s apart, under a light load and with the default window. An erasure in between has the
# log packed. The leader's regioncheck_ledger_backup_age_seconds is then compared with what `backup fetch` gives.
# CONTROL=1 leaves out the erasure.
. "$(dirname "$0")/rig/enter.inc"
enter 200 <<'EOF'
from busy import *
import datetime
weed = bucket()
k = Cluster(3, 2, ["--archive", ARCHIVE], disks=True).up()
def lag():
    began = time.time(); shutil.rmtree("fetched", ignore_errors=True)
    r = k.rc("backup", "fetch", ARCHIVE, "fetched", "--recovery-key", "cluster/recovery.key", "--json")
    if r.returncode: say("fetch:", " ".join((r.stdout + r.stderr).split())[-300:])
    return None if r.returncode else began - datetime.datetime.fromisoformat(json.loads(r.stdout)["as_of"]).timestamp()
must("no backup", lambda: lag() is not None or time.sleep(1))
checker = load(k, ["north"], "-rate", 200, "-reads", 0, "-feeds=false"); time.sleep(5)
k.power_cut(*k.L); k.start(*k.L); must("no verdict", serves); time.sleep(2)
if CONTROL: time.sleep(4)
else: say(k.call("c1", "/v1/audit/erasures", {"subject": "uq1qz"}))
time.sleep(10)
k.power_cut(*k.L); k.start(*k.L); must("no verdict", serves); time.sleep(4)
seen = []
for _ in range(7):
    age, real = max(metrics(l).get("backup_age_seconds", 0) for l in k.L), lag()
    say("reported", age, "and fetched", real); seen.append((age, real)); time.sleep(2)
if any(real is None or real > 10 for _, real in seen): broken("the backup fell behind")
if max(age for age, _ in seen) > 15: broken("the age was reported as %d s, and the backup was at most %.1f s behind" % tuple(map(max, zip(*seen))))
held("the backup kept up, and its age said so")
EOF
