/**
 * An AbortController and its signal in one, for use within the client. A call needs three, and Node's own are event targets
 * whose making and aborting took a third of the client's CPU. See journal/ways-in.md.
 */
export class Cancellation {
  aborted = false;
  reason: AbortSignal["reason"];
  readonly #listeners: (() => void)[] = [];

  /** Only the first call counts. */
  abort(reason: unknown): void {
    if (this.aborted) return;
    this.aborted = true;
    this.reason = reason;
    for (const listener of this.#listeners.splice(0)) listener();
  }

  /** As with an AbortSignal, a listener that is added too late is never called. */
  onAbort(listener: () => void): void {
    this.#listeners.push(listener);
  }

  throwIfAborted(): void {
    if (this.aborted) throw this.reason;
  }

  /** Resolves after so long, or rejects with the reason. */
  sleep(ms: number): Promise<void> {
    return new Promise((resolve, reject) => {
      this.throwIfAborted();
      const timer = setTimeout(resolve, ms);
      this.onAbort(() => {
        clearTimeout(timer);
        reject(this.reason as Error);
      });
    });
  }

  /** Makes a real signal that follows this, for Node's own functions. */
  toSignal(): AbortSignal {
    if (this.aborted) return AbortSignal.abort(this.reason);
    const controller = new AbortController();
    this.onAbort(() => controller.abort(this.reason));
    return controller.signal;
  }
}
