#!/bin/bash
# A middlebox before a coordinator reads each TLS hello whole, and refuses one of over 1,200 bytes, as a post-quantum one is. A call
# should still get through.
. "$(dirname "$0")/lib/cluster.sh"
up
python3 - <<'END' &
import asyncio
async def pipe(source, sink):
    while data := await source.read(65536):
        sink.write(data)
    sink.close()
async def serve(source, sink):
    header = await source.readexactly(5)
    if int.from_bytes(header[3:], "big") > 1200:
        return sink.close()
    far_source, far_sink = await asyncio.open_connection("127.0.7.11", 8443)
    far_sink.write(header)
    await asyncio.gather(pipe(source, far_sink), pipe(far_source, sink))
async def main():
    await (await asyncio.start_server(serve, "127.0.7.11", 8543)).serve_forever()
asyncio.run(main())
END
export REGIONCHECK_URL=https://127.0.7.11:8543
must env GODEBUG=tlsmlkem=0 "$RC" region list >/dev/null
timeout 10 "$RC" region list >/dev/null 2>&1 && holds "the call got through"
shows "a call gets through only with GODEBUG=tlsmlkem=0"
