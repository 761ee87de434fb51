// The prover's side of the verifier protocol's packets.

export type Bytes = Uint8Array<ArrayBuffer>;

export const subprotocol = "regioncheck.v1";

const version = 1;
const kinds = { hello: 1, probe: 2, answer: 3, report: 4, refusal: 5 };
const headerSize = 26;
const helloSize = 192;
const probeSize = 43;
/** A browser answers sooner as it warms up, so the hello asks for as many probes as there can be. */
const maxProbes = 16;
const refusalSize = 27;
const leastReportSize = 111;
const mostReportSize = 186;
const statusMeasured = 1;
const answerPurpose = new TextEncoder().encode("regioncheck answer v1\0");

export interface Probe {
  kind: "probe";
  number: number;
  nonce: Bytes;
}

export type Reply = Probe | { kind: "report"; report: Bytes; measured: boolean } | { kind: "refusal" };

/** The packets of one challenge's exchange with one verifier. */
export class Wire {
  readonly #challenge: Bytes;
  readonly #verifier: Bytes;

  constructor(challenge: string, verifier: string) {
    if (!/^[0-9a-f]{48}$/.test(challenge)) throw new TypeError("a challenge's id is 48 hexadecimal digits");
    this.#challenge = Uint8Array.from({ length: 24 }, (_, i) => parseInt(challenge.slice(2 * i, 2 * i + 2), 16));
    this.#verifier = new TextEncoder().encode(verifier);
  }

  hello(subjectKey: Bytes, pass: Bytes): Bytes {
    const packet = new Uint8Array(helloSize);
    packet.set(concat([version, kinds.hello], this.#challenge, subjectKey, pass, [maxProbes]));
    return packet;
  }

  /** What the subject's key signs to answer a probe. */
  signed({ nonce }: Probe): Bytes {
    return concat(answerPurpose, this.#challenge, nonce, this.#verifier);
  }

  answer({ number, nonce }: Probe, signature: Bytes): Bytes {
    return concat([version, kinds.answer], this.#challenge, [number], nonce, signature);
  }

  /** Returns undefined for a packet of another version, kind, length or challenge. */
  parse(packet: Bytes): Reply | undefined {
    if (packet[0] !== version || this.#challenge.some((byte, i) => packet[2 + i] !== byte)) return undefined;
    const body = packet.subarray(headerSize);
    const number = body[0] ?? 0;
    if (packet[1] === kinds.probe && packet.length === probeSize && number >= 1 && number <= maxProbes) {
      return { kind: "probe", number, nonce: body.subarray(1) };
    }
    if (packet[1] === kinds.report && packet.length >= leastReportSize && packet.length <= mostReportSize) {
      return { kind: "report", report: body, measured: body[1] === statusMeasured };
    }
    return packet[1] === kinds.refusal && packet.length === refusalSize ? { kind: "refusal" } : undefined;
  }
}

function concat(...parts: ArrayLike<number>[]): Bytes {
  const whole = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

export function toBase64(bytes: Bytes): string {
  return btoa(String.fromCharCode(...bytes));
}

export function fromBase64(text: string): Bytes {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
