import type { Target } from "../api.js";
import type { SubjectKey } from "./key.js";
import type { Sockets } from "./sockets.js";
import { type Bytes, fromBase64, helloInUrl, type Probe, type Report, status, Wire } from "./wire.js";

/** TCP, TLS and the upgrade take a round trip each. */
const handshakeTrips = 3;
/** A bound needs two answers. A verifier that is asked for no more is only there for the quorum. */
const leastProbes = 2;
/** By this probe the threads are warm, and a verifier that still falls short will stay so. */
const warmProbes = 8;

/** What the exchanges of one measurement share. */
export interface Check {
  challenge: string;
  key: SubjectKey;
  sockets: Sockets;
  /** More probes would change nothing. */
  decided(): boolean;
  /** An exchange has connected, or has ended. */
  changed(): void;
}

/** The conversation with one verifier, over its own WebSocket. It keeps no timer: its owner decides when to end it. */
export class Exchange {
  state: "connecting" | "connected" | "measuring" | "ended" = "connecting";
  /** Void reports are kept too, so that the evidence can say why they do not count. */
  report?: Report;
  /** The verifier has two answers within the round trip that the proof needs, or will not get them. */
  settled = false;
  /** When the reply that is awaited is expected, on the clock of `performance.now`. */
  dueAt = 0;
  /** The least by which any reply has been later than expected, in ms. */
  lateness = Infinity;

  readonly #wire: Wire;
  readonly #hello: Bytes;
  #socket: WebSocket;
  /** The connection was open before this exchange, and nothing has come over it since. */
  #untried = false;
  /** An untried connection that was silent for too long, and may still be the first to bring a reply. */
  #rival?: WebSocket;
  #keptSeconds = 0;
  #answered = 0;

  /** Starts to connect, unless a connection was prepared or kept. */
  constructor(
    private readonly check: Check,
    readonly target: Target & { websocket: string; index: number },
  ) {
    this.#wire = new Wire(check.challenge, target.id);
    this.#hello = this.#wire.hello(check.key.publicKey, fromBase64(target.pass), target.probes);
    const prepared = check.sockets.take(target.id, target.websocket);
    this.#socket = prepared ? this.#adopt(prepared) : this.#dial(target.probes === leastProbes);
  }

  /** Says hello. The verifier times everything that follows. */
  begin(): void {
    this.state = "measuring";
    this.#socket.send(this.#hello);
    this.#expect(1);
  }

  /** Its hello went over a connection that may have died while idle, as when a NAT forgets it. */
  get mayBeDead(): boolean {
    return this.#untried && this.state === "measuring";
  }

  /** Calls again on a new connection, and goes on with whichever replies first. */
  redial(): void {
    [this.#untried, this.#rival] = [false, this.#socket];
    this.#socket = this.#dial(true);
  }

  end(): void {
    if (this.state === "ended") return;
    this.state = "ended";
    for (const socket of [this.#socket, this.#rival]) if (socket) socket.onopen = socket.onmessage = socket.onclose = null;
    this.#rival?.close();
    if (this.#keptSeconds > 0) this.check.sockets.keep(this.target.id, this.target.websocket, this.#socket, this.#keptSeconds, this.report?.address);
    else this.#socket.close();
    this.check.changed();
  }

  #adopt(socket: WebSocket): WebSocket {
    this.#listen(socket);
    if (socket.readyState === WebSocket.OPEN) this.state = "connected";
    this.#untried = true;
    return socket;
  }

  /** A verifier may close an idle connection at any moment, even as the hello is on its way. */
  #closed(socket: WebSocket): void {
    if (this.#rival) {
      this.#choose(socket === this.#rival ? this.#socket : this.#rival);
    } else if (this.#untried) {
      this.#untried = false;
      this.#socket = this.#dial(true);
    } else {
      this.end();
    }
  }

  /** Goes on with one of two connections. */
  #choose(socket: WebSocket): void {
    const other = socket === this.#socket ? this.#rival : this.#socket;
    [this.#socket, this.#rival] = [socket, undefined];
    if (!other) return;
    other.onopen = other.onmessage = other.onclose = null;
    other.close();
  }

  /** With the hello in the URL, probes follow the handshake at once. */
  #dial(greet: boolean): WebSocket {
    const socket = this.check.sockets.open(this.target.websocket, greet ? this.#hello : undefined);
    this.#listen(socket);
    if (!greet) return socket;
    this.state = "measuring";
    socket.onopen = () => {
      this.#heard();
      if (helloInUrl.includes(socket.protocol)) this.#expect(0);
      else this.begin();
    };
    return socket;
  }

  #listen(socket: WebSocket): void {
    this.#expect(handshakeTrips);
    socket.onopen = () => {
      this.#heard();
      this.state = "connected";
      this.check.changed();
    };
    socket.onmessage = ({ data }) => {
      this.#untried = false;
      if (this.#rival) this.#choose(socket);
      if (data instanceof ArrayBuffer) this.#receive(new Uint8Array(data));
    };
    socket.onclose = () => this.#closed(socket);
  }

  #receive(packet: Bytes): void {
    const reply = this.#wire.parse(packet);
    if (reply?.kind === "probe" && reply.number > this.#answered) {
      this.#answered = reply.number;
      this.settled = reply.status === status.enough || (reply.status === status.short && reply.number >= warmProbes);
      this.check.key
        .sign(this.#wire.signed(packet))
        .then((signature) => this.#answer(packet, reply, new Uint8Array(signature)))
        .catch(() => this.end());
    } else if (reply?.kind === "keep") {
      this.#keptSeconds = reply.seconds;
    } else if (reply && reply.kind !== "probe") {
      if (reply.kind === "report") this.report = reply;
      this.end();
    }
  }

  /** Whatever comes before the sending counts as distance, and what comes after may delay another verifier's probe. */
  #answer(packet: Bytes, probe: Probe, signature: Bytes): void {
    if (this.state === "ended") return; // Its connection may belong to another exchange by now.
    const canStop = probe.status !== status.none && probe.number >= leastProbes;
    const stop = canStop && (probe.number >= (this.target.probes ?? Infinity) || this.check.decided());
    this.#socket.send(this.#wire.answer(packet, signature, stop));
    this.#heard();
    this.#expect(1);
  }

  #heard(): void {
    this.lateness = Math.min(this.lateness, Math.max(performance.now() - this.dueAt, 0));
  }

  #expect(trips: number): void {
    this.dueAt = performance.now() + (trips * this.target.expect_us) / 1000;
  }
}
