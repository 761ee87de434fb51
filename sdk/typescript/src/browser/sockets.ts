import type { Preparation } from "../api.js";
import { type Bytes, subprotocols, toBase64Url } from "./wire.js";

/** No challenge has more verifiers. */
const mostVerifiers = 8;
/** Enough for a first look and a second. */
const mostKept = 2 * mostVerifiers;
/** The prover closes a kept connection this much sooner than its verifier would, since Firefox is slow to call a host that closed first. */
const keptShare = 0.95;

interface Idle {
  id: string;
  socket: WebSocket;
  /** It has carried an exchange. Others were prepared. */
  kept: boolean;
  /** The prover's address, as the verifier last reported it. */
  address?: string;
  expiry: ReturnType<typeof setTimeout>;
}

/** The farthest verifier's handshake is the longest, and a browser starts them one after another. */
export function farthestFirst(a: { expect_us: number }, b: { expect_us: number }): number {
  return b.expect_us - a.expect_us;
}

/** Opens connections to verifiers, and holds those that were opened ahead of a challenge or kept from an earlier one. */
export class Sockets {
  /** By verifier and URL, the oldest first. */
  readonly #idle = new Map<string, Idle>();

  open(websocket: string, hello?: Bytes): WebSocket {
    const url = new URL(websocket);
    if (hello) url.searchParams.set("hello", toBase64Url(hello));
    const socket = new WebSocket(url, subprotocols);
    socket.binaryType = "arraybuffer";
    return socket;
  }

  /** Returns the ids of the verifiers that it connects to, or is connected to already. */
  prepare({ verifiers, idle_ms }: Preparation): string[] {
    this.closePrepared();
    const likely = verifiers.filter(({ spare, websocket }) => websocket && !spare).slice(0, mostVerifiers);
    for (const { id, websocket } of likely.sort(farthestFirst)) {
      if (this.#idle.get(`${id} ${websocket}`)?.socket.readyState !== WebSocket.OPEN) this.#hold(id, websocket, this.open(websocket), false, idle_ms);
    }
    return likely.map(({ id }) => id);
  }

  /** Holds a connection that its verifier keeps for so long. */
  keep(id: string, websocket: string, socket: WebSocket, seconds: number, address?: string): void {
    this.#hold(id, websocket, socket, true, keptShare * seconds * 1000, address);
    for (const name of [...this.#idle].flatMap(([name, { kept }]) => (kept ? [name] : [])).slice(0, -mostKept)) this.#remove(name)?.close();
  }

  /** The ids of the verifiers to which it holds a connection, the latest that an ask has room for. */
  connected(): string[] {
    return [...this.#idle.values()].flatMap(({ id, socket }) => (socket.readyState <= WebSocket.OPEN ? [id] : [])).slice(-mostVerifiers);
  }

  /** Gives up a connection that it holds, unless that has closed. */
  take(id: string, websocket: string): WebSocket | undefined {
    const socket = this.#remove(`${id} ${websocket}`);
    return socket && socket.readyState <= WebSocket.OPEN ? socket : undefined;
  }

  closePrepared(): void {
    for (const [name, { kept }] of this.#idle) if (!kept) this.#remove(name)?.close();
  }

  /** Closes the connections that are known to come from an address which is no longer wanted. */
  closeUnless(wanted: (address: string) => boolean): void {
    for (const [name, { address }] of this.#idle) if (address && !wanted(address)) this.#remove(name)?.close();
  }

  closeAll(): void {
    for (const name of this.#idle.keys()) this.#remove(name)?.close();
  }

  #hold(id: string, websocket: string, socket: WebSocket, kept: boolean, ms: number, address?: string): void {
    const name = `${id} ${websocket}`;
    this.#remove(name)?.close();
    this.#idle.set(name, { id, socket, kept, address, expiry: setTimeout(() => this.#remove(name)?.close(), ms) });
  }

  #remove(name: string): WebSocket | undefined {
    const idle = this.#idle.get(name);
    this.#idle.delete(name);
    clearTimeout(idle?.expiry);
    return idle?.socket;
  }
}
