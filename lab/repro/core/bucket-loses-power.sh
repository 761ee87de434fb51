#!/usr/bin/env bash
# The promises hold "though any node, and the bucket, crashes, pauses, is slow, is cut off or loses power, at any time".
# The bucket is SeaweedFS with its defaults, on a disk of its own, and only that machine loses power. It acknowledges before it
# syncs, and every replica deletes its file of a pack as soon as it has read the object back from the store's page cache.
# TO_THE_END=1 also waits until the replicas have given up their files, and reads the log again. That takes twelve minutes.
# CONTROL=1 kills the store, and its disk keeps its power.
. "$(dirname "$0")/rig/enter.inc"
enter 960 <<'EOF'
from busy import *
k = Cluster(3, 2, ["--window", "4MiB", "--archive", ARCHIVE], disks=True)
sh("truncate -s 1G images/s3; mkfs.ext4 -q images/s3; mkdir m/s3; ln -s m/s3 s3"); k.mount("s3")
weed = bucket(); k.up()
checker = load(k, ["north"], "-rate", 1000, "-reads", 0, "-feeds=false")
packs = lambda: [n for n in objects() if n.endswith(".pack")]
must("no packs", lambda: len(packs()) >= 3, 90)
sh("sync -f m/s3")  # The store itself, and all until now, is safe.
before = len(packs()); must("no more packs", lambda: len(packs()) >= before + 3)
put("finish", "now"); checker.wait(40); time.sleep(3)
returned = counts()["returned"]
weed.send_signal(signal.SIGSTOP)
if not CONTROL: k.unplug("s3")
weed.kill(); weed.wait(); k.replug("s3"); weed = bucket(again=True)
def whole():
    read = after = 0
    while True:
        status, page = k.call("c1", "/v1/audit/records?limit=1000&after=%d" % after)
        if status != 200: k.last = "after %d of %d: %s" % (read, returned, page.get("detail")); return False
        read, after = read + len(page["records"]), page["next"]
        if not page["more"]: k.last = "it has %d of %d" % (read, returned); return read >= returned
def readable(): return within(60, lambda: whole() or time.sleep(3))
def given_up():
    if os.environ.get("TO_THE_END") != "1": return True
    k.last = "from the bucket alone: the replicas still have files of packs"
    files = lambda: [n for l in k.L for n in os.listdir("m/%s-data/data/packs" % l)]
    return within(700, lambda: not files() or time.sleep(3))
if readable() and given_up() and readable(): held("the log has all %d verdicts" % returned)
say(len(packs()), "packs are in the bucket"); sh("grep -h 'a pack is lost' l?.log | tail -2; ls m/l?-data/data/packs"); print(k.as_replica("status").stdout, flush=True)
broken("no replica failed, and the log cannot be read " + k.last)
EOF
