import type { Target } from "../api.js";
import type { SubjectKey } from "./key.js";
import { type Bytes, fromBase64, subprotocol, Wire } from "./wire.js";

/** TCP, TLS and the upgrade take a round trip each. */
const handshakeTrips = 3;

/** The conversation with one verifier, over its own WebSocket. It keeps no timer: its owner decides when to end it. */
export class Exchange {
  state: "connecting" | "connected" | "measuring" | "ended" = "connecting";
  /** Void reports are kept too, so that the evidence can say why they do not count. */
  report?: { report: Bytes; measured: boolean };
  /** When the reply that is awaited is expected, on the clock of `performance.now`. */
  dueAt: number;
  /** The least by which any reply has been later than expected, in ms. */
  lateness = Infinity;

  readonly #wire: Wire;
  readonly #hello: Bytes;
  readonly #socket: WebSocket;
  #answered = 0;

  /** Starts to connect. `changed` is called when it has connected, and when it has ended. */
  constructor(
    challenge: string,
    readonly target: Target & { websocket: string },
    private readonly key: SubjectKey,
    private readonly changed: () => void,
  ) {
    this.#wire = new Wire(challenge, target.id);
    this.#hello = this.#wire.hello(key.publicKey, fromBase64(target.pass));
    this.dueAt = performance.now() + (handshakeTrips * target.expect_us) / 1000;
    this.#socket = new WebSocket(target.websocket, subprotocol);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      this.#heard();
      this.state = "connected";
      changed();
    };
    this.#socket.onmessage = ({ data }) => {
      if (data instanceof ArrayBuffer) this.#receive(new Uint8Array(data));
    };
    this.#socket.onerror = this.#socket.onclose = () => this.end();
  }

  /** Says hello. The verifier times everything that follows. */
  begin(): void {
    this.state = "measuring";
    this.#socket.send(this.#hello);
    this.#expect();
  }

  end(): void {
    if (this.state === "ended") return;
    this.state = "ended";
    this.#socket.close();
    this.changed();
  }

  #receive(packet: Bytes): void {
    const reply = this.#wire.parse(packet);
    if (reply?.kind === "probe" && reply.number > this.#answered) {
      this.#answered = reply.number;
      this.key.sign(this.#wire.signed(packet)).then(
        (signature) => this.#answer(packet, signature),
        () => this.end(),
      );
    } else if (reply && reply.kind !== "probe") {
      if (reply.kind === "report") this.report = reply;
      this.end();
    }
  }

  /** Whatever comes before the sending counts as distance, and what comes after may delay another verifier's probe. */
  #answer(probe: Bytes, signature: ArrayBuffer): void {
    this.#socket.send(this.#wire.answer(probe, new Uint8Array(signature)));
    this.#heard();
    this.#expect();
  }

  #heard(): void {
    this.lateness = Math.min(this.lateness, Math.max(performance.now() - this.dueAt, 0));
  }

  #expect(): void {
    this.dueAt = performance.now() + this.target.expect_us / 1000;
  }
}
