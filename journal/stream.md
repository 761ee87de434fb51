# One stream from a client to a coordinator

## The problem

A client held each call for up to 1 ms to share an HTTP request, and the coordinator held each submission for 2 ms more. On 23 machines at
18,000 checks a second, asking took 5.3 ms and submitting 23.6 at p50, where a program that plays only the hops and syncs took 2.3 and 7.4.
Without the timers, a request for each call cost a saturated coordinator 523 µs a check in place of 321.

## Options

These were prototypes on 0.3.0, with cheaper work behind each, on a saturated coordinator.

| Transport | µs a check | |
|---|---|---|
| Paced HTTP batches | 271 | They need the timer. |
| gRPC | 195 | It is a large dependency for both libraries, and needs HTTP/2 through every proxy. |
| A raw upgraded connection | 203 | It is no standard, so load balancers may not pass it. |
| One HTTP/2 request each way | 211 | Stock nginx buffers it. |
| WebSocket with binary bodies | 219 | It needs a second codec for every field, in Go and in TypeScript. |
| **WebSocket with the JSON of the HTTP API** | 227 | It has one decoder and one set of errors. Node reads it by splitting on newlines. |

The differences below 25 µs were within the noise, so the simplest standard one was chosen. [The page](../docs/stream.md) has the format.

## Decisions

- **One handler.** A request, a batch and a stream all become `web.Call`s, which are decoded and answered in [the loops](loops.md).
- **A socket beneath TLS** (`web/socket.go`). TLS returns one record at a time, so only the layer beneath it knows when all that has arrived has
  been read, which is when a batch is complete. It also makes writes that never block. So whoever has an answer sends it, with no writer to wake, and
  a client that does not read stops only its own reader.
- **A bad key does not end the stream.** Each ask gets the problem that a request would, and submissions go on, since they need no key. The key is
  checked when an ask is read and again when it is answered.
- **Plain requests where the upgrade fails.** Stock nginx drops the `Upgrade` header, and 0.3.0 has no such route. Both must keep working.
- **The client counts time in ticks.** One ticker serves all of a stream's deadlines, and a stall of the client does not look like silence.
- **The client's slots are gone.** They kept a flood of single asks from queuing for connections, and a stream has no such queue.

## Wrong guesses

- The first client pinged only when it had no open call. Callers with short deadlines then kept a dead stream for ever, since no call lived long enough to time out.
- An open stream outlived a change of the trusted authorities, until the old test of that failed.
- The retry budget of 100 had counted batches. Counting calls, it was too small for what one stream has open, and is now 1,000.

## HTTP/2 and uploads

A connection's flow-control window was 256 KiB, and one upload that waited unread for its turn took all of it. Asks of other tenants on that connection
got 408 after 5 s. Reading waiting uploads into memory would have undone the limit on them. Now each request has a window of 256 KiB, the connection's is
the sum for all 250, and each request is charged for its own. Go documents a connection window only up to 4 MiB but accepts more, so a test fills all 250.

## Size

The path did not get smaller. The stream added about 1,000 lines to the coordinator and the client, and about 400 went with the batchers and the slots.
Plain HTTP has to stay beside it.
