"""Adds a real S3 server and load.go to the cluster of rig.py."""
from rig import *
import rig, threading
ARCHIVE = "http://127.0.7.100:9003/packs"
os.environ.update(AWS_ACCESS_KEY_ID="case", AWS_SECRET_ACCESS_KEY="only-for-tests", REGIONCHECK_ARCHIVE_LANDS_WITHIN="5s")
S3 = ["curl", "-sf", "-m", "10", "--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--user", "case:only-for-tests"]

def bucket(again=False):
    """SeaweedFS names sockets in /tmp by its ports, so it gets a /tmp of its own."""
    sh("ip link set lo up; mkdir -p s3")
    p = subprocess.Popen(["unshare", "-m", "sh", "-c", 'mount -t tmpfs none /tmp && exec "$@"', "-", os.environ["WEED"], *"""server -dir /proc/self/cwd/s3 -ip 127.0.7.100 -master.volumeSizeLimitMB 1024 -volume.max 40
        -master.port 9000 -volume.port 9001 -filer.port 9002 -s3.port 9003 -s3 -s3.port.iceberg 0""".split()], stdout=open("weed.txt", "a"), stderr=subprocess.STDOUT, env=dict(os.environ, GOMAXPROCS="2", TMPDIR="/tmp"))
    must("no bucket", lambda: subprocess.run(S3 + ["-o", "/dev/null", "-X", "GET" if again else "PUT", ARCHIVE]).returncode == 0)
    return p

def metrics(n):
    try: text = urllib.request.urlopen("http://%s:9400/metrics" % ip(n), timeout=1).read().decode()
    except Exception: return {}
    return {l.rsplit(" ", 1)[0].replace("regioncheck_", "").replace("ledger_", ""): float(l.rsplit(" ", 1)[1]) for l in text.splitlines() if l.startswith("regioncheck_") and "_bucket" not in l}

def counts():
    try: return json.load(open("counts"))
    except OSError: return {}

def put(name, text):
    open(name + ".new", "w").write(str(text)); os.rename(name + ".new", name)

def load(k, tenants, *flags):
    for t in tenants:
        put(t + ".key", must("no key", lambda: k.rc("api-keys", "create", "--tenant", t, "--scope", "check,audit,erase,feed").stdout))
    return subprocess.Popen([os.environ["LOAD"], *map(str, flags), *tenants], env=dict(os.environ, GOMAXPROCS="2"))

def watch(k, every=2):
    def run():
        last, then = 0, time.time()
        while True:
            time.sleep(every)
            n, now, line = counts().get("returned", 0), time.time(), ""
            for l in list(k.L):
                m = metrics(l)
                line += f" | {l}{'*' * int(m.get('leader', 0))} " + (" ".join("%s=%d" % (short, m.get(key, -1)) for short, key in [("app", "applied_index"), ("age", "backup_age_seconds"), ("aw", "archive_wait_seconds"), ("sus", "suspended_replicas")]) if m else "-")
            say("   %5d/s" % ((n - last) / (now - then)), n, line)
            last, then = n, now
    threading.Thread(target=run, daemon=True).start()

def serves(limit=25):
    before = counts()
    return within(limit, lambda: counts().get("returned", 0) > before.get("returned", 0) + 200)

def well(k):
    ms = k.members()
    return ms and all(m["up"] and not m.get("recovering") and not m.get("problem") and not m.get("learner") and m.get("led") and not m.get("suspended") for m in ms.values())

def inflate(data):
    """Returns the bytes, and what every zstd frame among them holds."""
    import ctypes
    z = ctypes.CDLL("libzstd.so.1"); z.ZSTD_findFrameCompressedSize.restype = z.ZSTD_decompress.restype = ctypes.c_ssize_t
    out, room, at = [data], ctypes.create_string_buffer(16 << 20), 0
    while (at := data.find(b"\x28\xb5\x2f\xfd", at)) >= 0:
        part = data[at:at + (5 << 20)]; size = z.ZSTD_findFrameCompressedSize(part, ctypes.c_size_t(len(part)))
        n = z.ZSTD_decompress(room, ctypes.c_size_t(len(room)), part, ctypes.c_size_t(size)) if size > 0 else -1
        if n > 0: out.append(ctypes.string_at(room, n))
        at += size if n > 0 else 4
    return b"".join(out)

def objects():
    import re
    names, after = [], ""
    while True:
        text = subprocess.run(S3 + [ARCHIVE + "?marker=" + after.replace("/", "%2F")], capture_output=True, text=True).stdout
        names += re.findall("<Key>(.*?)</Key>", text)
        if "<IsTruncated>true" not in text: return names
        after = names[-1]

def traces(k, subjects):
    """Finds the unique subjects in the replicas' files and the bucket's objects."""
    import re, glob
    found, seen = [], 0
    def look(name, data):
        nonlocal seen
        there = set(re.findall(rb"uq\d+qz", inflate(data))); seen += len(there)
        found.extend((name, s) for s in subjects if s.encode() in there)
    for f in glob.glob("m/l*/**", recursive=True):
        try: os.path.isfile(f) and "ballast" not in f and look(f, open(f, "rb").read())
        except OSError: pass
    names = [n for n in objects() if n.endswith((".pack", ".slice"))]
    for n in names:
        look(n, subprocess.run(S3 + [ARCHIVE + "/" + n], capture_output=True).stdout)
    say("looked at", len(names), "objects and", seen, "names")
    return found

def torn_cut(k, nodes, rnd):
    """A power cut while syncs are under way. Any of the pages that were written and not synced may have reached the disk."""
    import ctypes
    libc, nodes = ctypes.CDLL(None), [n for n in nodes if n in k.procs]
    tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(k.procs[n].pid), "-e", "trace=fsync,fdatasync", "-e",
        "inject=fsync,fdatasync:delay_enter=20000000:when=%d+" % rnd.choice([1, 2, 2, 3])], stderr=subprocess.DEVNULL) for n in nodes]
    time.sleep(rnd.choice([0.25, 0.4, 0.7])); k.freeze(*nodes)
    for v in [v for n in nodes for v in k.volumes(n)]:
        for folder, _, names in os.walk("m/" + v):
            for name in names:
                try: fd = os.open(folder + "/" + name, os.O_RDONLY)
                except OSError: continue
                size, share, stat = os.fstat(fd).st_size, rnd.choice([0, 0.3, 0.7, 0.95, 1]), (ctypes.c_uint64 * 5)()
                def visit(at, length):  # cachestat finds the dirty pages
                    if libc.syscall(451, fd, (ctypes.c_uint64 * 2)(at, length), stat, 0) or not stat[1]: return
                    if length > 4096: visit(at, length // 2), visit(at + length // 2, length // 2)
                    elif rnd.random() < share: libc.sync_file_range(fd, ctypes.c_int64(at), ctypes.c_int64(4096), 7)
                visit(0, 1 << max(size.bit_length(), 12)); os.close(fd)
        if rnd.random() < 0.7:  # The file system's journal is committed.
            fd = os.open("m/%s/commit" % v, os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(fd, b"."); os.fsync(fd); os.close(fd)
        k.unplug(v)
    k.signal(signal.SIGKILL, *nodes)
    for t in tracers: t.kill(); t.wait()
    k.reap(nodes)
    for n in nodes:
        for v in k.volumes(n): k.replug(v)
        k.boot_id(n, new=True)
