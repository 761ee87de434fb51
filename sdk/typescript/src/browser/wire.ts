// The prover's side of the verifier protocol's packets.

export type Bytes = Uint8Array<ArrayBuffer>;

/** In the order of preference. With the first, a verifier may keep the connection for another check. */
export const subprotocols = ["regioncheck.v3", "regioncheck.v2", "regioncheck.v1"];
/** A verifier that picks one of these reads a hello in the URL. */
export const helloInUrl = subprotocols.slice(0, 2);
/** What a probe says of the exchange so far. A verifier that says nothing does not know the stop bit. */
export const status = { none: 0, enough: 2, short: 3 };

const version = 1;
const kinds = { hello: 1, probe: 2, answer: 3, report: 4, refusal: 5, keep: 8 };
const headerSize = 26;
const helloSize = 192;
const helloFlagsAt = 116;
const wantsStatus = 1;
const takesUnchecked = 2;
const stopBit = 0x80;
const numberBits = 6;
const numberMask = (1 << numberBits) - 1;
const probeSize = 43;
const nonceSize = 16;
const signatureSize = 64;
/** A browser answers sooner as it warms up, so the hello asks by default for as many probes as there can be. */
const maxProbes = 32;
const refusalSize = 27;
const keepSize = 28;
const roundTripAt = 10;
const addressAt = 14;
const leastReportSize = 111;
const mostReportSize = 191;
const statusMeasured = 1;
/** Such a report has a round trip too, and carries the answers for the service to check. */
const statusUnchecked = 6;
const mostUncheckedSize = mostReportSize + 233;
const answerPurpose = new TextEncoder().encode("regioncheck answer v1\0");

export interface Probe {
  kind: "probe";
  number: number;
  status: number;
}

export interface Report {
  kind: "report";
  report: Bytes;
  measured: boolean;
  roundTripUs: number;
  /** The prover's address, as the verifier saw it. */
  address: string;
}

/** Comes just before a report or a refusal, if the verifier keeps the connection. */
export interface Keep {
  kind: "keep";
  seconds: number;
}

/**
 * The packets of one challenge's exchange with one verifier. Making arrays for each probe would add 3 km to a disc, so
 * what `signed` and `answer` return is valid only until their next call.
 */
export class Wire {
  readonly #challenge: Bytes;
  readonly #signed: Bytes;
  readonly #answer = new Uint8Array(probeSize + signatureSize);

  constructor(challenge: string, verifier: string) {
    this.#challenge = Uint8Array.from({ length: 24 }, (_, i) => parseInt(challenge.slice(2 * i, 2 * i + 2), 16));
    this.#signed = concat(answerPurpose, this.#challenge, new Uint8Array(nonceSize), new TextEncoder().encode(verifier));
  }

  hello(subjectKey: Bytes, pass: Bytes, probes = maxProbes): Bytes {
    const packet = new Uint8Array(helloSize);
    packet.set(concat([version, kinds.hello], this.#challenge, subjectKey, pass, [probes]));
    packet[helloFlagsAt] = wantsStatus | takesUnchecked;
    return packet;
  }

  /** What the subject's key signs to answer a probe. */
  signed(probe: Bytes): Bytes {
    const at = answerPurpose.length + this.#challenge.length;
    for (let i = 0; i < nonceSize; i++) this.#signed[at + i] = probe[probeSize - nonceSize + i] ?? 0;
    return this.#signed;
  }

  answer(probe: Bytes, signature: Bytes, stop: boolean): Bytes {
    this.#answer.set(probe);
    this.#answer[1] = kinds.answer;
    this.#answer[headerSize] = ((probe[headerSize] ?? 0) & numberMask) | (stop ? stopBit : 0);
    this.#answer.set(signature, probeSize);
    return this.#answer;
  }

  /** Returns undefined for a packet of another version, kind, length or challenge. */
  parse(packet: Bytes): Probe | Report | Keep | { kind: "refusal" } | undefined {
    if (packet[0] !== version) return undefined;
    for (let i = 2; i < headerSize; i++) if (packet[i] !== this.#challenge[i - 2]) return undefined;
    const first = packet[headerSize] ?? 0;
    const number = first & numberMask;
    if (packet[1] === kinds.probe && packet.length === probeSize && number >= 1 && number <= maxProbes) {
      return { kind: "probe", number, status: first >> numberBits };
    }
    const unchecked = packet[headerSize + 1] === statusUnchecked;
    if (packet[1] === kinds.report && packet.length >= leastReportSize && packet.length <= (unchecked ? mostUncheckedSize : mostReportSize)) {
      const body = packet.subarray(headerSize);
      const address = body.subarray(addressAt + 1, addressAt + 1 + (body[addressAt] ?? 0)).join(".");
      return { kind: "report", report: body, measured: unchecked || body[1] === statusMeasured, roundTripUs: body.subarray(roundTripAt, addressAt).reduce((us, byte) => 256 * us + byte, 0), address };
    }
    if (packet[1] === kinds.keep && packet.length === keepSize) return { kind: "keep", seconds: (first << 8) | (packet[headerSize + 1] ?? 0) };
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

export function toBase64Url(bytes: Bytes): string {
  return toBase64(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export function fromBase64(text: string): Bytes {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
