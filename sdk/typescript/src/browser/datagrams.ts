import type { Bytes } from "./wire.js";

/** A build with this set uses WebTransport, where it is offered. */
export const preferDatagrams = false as boolean;

/** As much of a WebSocket as an exchange uses, over WebTransport's datagrams. It repeats a packet that gets no reply. */
export class Datagrams {
  binaryType = "";
  onopen?: () => void;
  onmessage?: (event: { data: unknown }) => void;
  onerror?: () => void;
  onclose?: () => void;
  readonly #transport: WebTransport;
  #writer?: WritableStreamDefaultWriter;
  #timer?: ReturnType<typeof setTimeout>;

  constructor(
    offer: URLSearchParams,
    private readonly tripMs: number,
  ) {
    const value = Uint8Array.from(offer.get("pin")?.match(/../g) ?? [], (digits) => parseInt(digits, 16));
    this.#transport = new WebTransport(`https://${offer.get("webtransport") ?? ""}/`, { serverCertificateHashes: [{ algorithm: "sha-256", value }] });
    this.#transport.closed.catch(() => undefined);
    this.#read().catch(() => this.onerror?.());
  }

  async #read(): Promise<void> {
    await this.#transport.ready;
    const reader = (this.#transport.datagrams.readable as ReadableStream<Bytes>).getReader();
    this.#writer = this.#transport.datagrams.writable.getWriter();
    this.onopen?.();
    for (let read; !(read = await reader.read()).done; ) this.onmessage?.({ data: read.value.slice().buffer });
  }

  send(packet: Bytes): void {
    this.#writer?.write(packet).catch(() => undefined);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.send(packet), 2 * this.tripMs + 20);
  }

  close(): void {
    clearTimeout(this.#timer);
    this.#transport.close();
  }
}
