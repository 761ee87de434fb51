"""A small S3 store with versions, at 127.0.78.1:8333. It checks no signature. As S3's object lock does, it refuses to delete a version
that is younger than the seconds in the file `lock`. A real store counts those in days.
While a file `bucket-far` exists each request takes 50 ms, and while `bucket-down` does each fails."""
import email.utils, hashlib, http.server, itertools, os, threading, time, urllib.parse

objects, mutex, ids = {}, threading.Lock(), itertools.count(1)  # each key's versions, the newest last: (id, body or None, tag, time)
fields = lambda **named: "".join(f"<{k}>{v}</{k}>" for k, v in named.items())
error = lambda status, code: (status, {}, fields(Error=fields(Code=code, Message=code)).encode())
current = lambda key: v if (v := objects.get(key, [None])[-1]) and v[1] is not None else None
locked_for = lambda: float(open("lock").read() or 0) if os.path.exists("lock") else 0

def add(key, body):
    objects.setdefault(key, []).append(v := ("v%d" % next(ids), body, '"%s"' % hashlib.md5(body or b"").hexdigest(), time.time()))
    return v

def listing(query):
    keys = sorted(k for k in objects if k.startswith(prefix := query.get("prefix", "")) and not (query.get("delimiter") and "/" in k[len(prefix):]))
    about = lambda k, v: fields(Key=k, LastModified="2026-01-01T00:00:00.000Z", ETag=v[2], Size=len(v[1] or b""))
    text = fields(Name="packs", IsTruncated="false")
    if "versions" not in query: return fields(ListBucketResult=text + "".join(fields(Contents=about(k, v)) for k in keys if (v := current(k))))
    return fields(ListVersionsResult=text + "".join(
        fields(**{"DeleteMarker" if v[1] is None else "Version": about(k, v) + fields(VersionId=v[0], IsLatest=str(v is objects[k][-1]).lower())})
        for k in keys for v in reversed(objects[k])))

def answer(method, key, query, headers, body):
    if os.path.exists("bucket-down"): return error(503, "ServiceUnavailable")
    if not key: return 200, {}, listing(query).encode()
    found = next((v for v in objects.get(key, []) if v[0] == query["versionId"]), None) if "versionId" in query else current(key)
    if method == "PUT":
        if headers.get("If-None-Match") and found or headers.get("If-Match") and (not found or headers["If-Match"] != found[2]): return error(412, "PreconditionFailed")
        v = add(key, body)
        return 200, {"ETag": v[2], "x-amz-version-id": v[0]}, b""
    if method == "DELETE":
        if "versionId" not in query: add(key, None)
        elif found and found[1] is not None and time.time() < found[3] + locked_for(): return error(403, "AccessDenied")
        elif found:
            objects[key].remove(found)
            if not objects[key]: del objects[key]
        return 204, {}, b""
    if not found or found[1] is None: return error(404, "NoSuchVersion" if "versionId" in query else "NoSuchKey")
    about, data = {"ETag": found[2], "x-amz-version-id": found[0], "Last-Modified": email.utils.formatdate(found[3], usegmt=True)}, found[1]
    if not headers.get("Range"): return 200, about, data
    first, last = map(int, headers["Range"][6:].split("-"))
    if first >= len(data): return error(416, "InvalidRange")
    return 206, about | {"Content-Range": f"bytes {first}-{min(last, len(data) - 1)}/{len(data)}"}, data[first:last + 1]

class Store(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def log_message(self, *_): pass
    def serve(self):
        url = urllib.parse.urlsplit(self.path)
        key, length = urllib.parse.unquote(url.path)[len("/packs/"):], int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length: return
        if self.headers.get("x-amz-content-sha256", "").startswith("STREAMING"):
            rest, body = body, b""
            while size := int(rest.split(b";", 1)[0], 16):
                rest = rest.split(b"\r\n", 1)[1]
                body, rest = body + rest[:size], rest[size + 2:]
        if os.path.exists("bucket-far"): time.sleep(0.05)
        with mutex: status, headers, text = answer(self.command, key, dict(urllib.parse.parse_qsl(url.query, True)), self.headers, body)
        if self.command in ("PUT", "DELETE"): os.write(2, f"{time.strftime('%T')} {self.command} {self.path} {status}\n".encode())
        self.send_response_only(status)
        for k, v in (headers | {"Content-Length": len(text)}).items(): self.send_header(k, v)
        self.end_headers()
        if self.command != "HEAD": self.wfile.write(text)
    do_GET = do_HEAD = do_PUT = do_DELETE = serve

http.server.ThreadingHTTPServer.request_queue_size = 512
http.server.ThreadingHTTPServer(("127.0.78.1", 8333), Store).serve_forever()
