import { Cancellation } from "./cancellation.js";

export interface CallOptions {
  /** Ends the call, which then rejects with the signal's reason. It takes the place of the default time, but not of a `timeoutMs`. */
  signal?: AbortSignal;
  /** The time for this call, with all its tries. It then rejects with an error whose name is `TimeoutError`. */
  timeoutMs?: number;
}

/** A timer set for longer fires at once. */
const longestMs = 2 ** 31 - 1;

/** The time for a call whose caller has set no `timeoutMs`. */
export const defaultTime = (options: CallOptions | undefined, usualMs: number) => (options?.signal ? longestMs : usualMs);

/** Settles as the work does, or as soon as its caller has left. The work is told of that, and of the deadline on the clock of `performance.now`. */
export async function within<T>(
  options: CallOptions | undefined,
  usualMs: number,
  work: (left: Cancellation, deadline: number) => Promise<T>,
  complaint = "no coordinator answered",
): Promise<T> {
  const { signal, timeoutMs = usualMs } = options ?? {};
  if (!(typeof timeoutMs === "number" && timeoutMs > 0 && timeoutMs <= longestMs)) {
    throw new RangeError(`timeoutMs must be a number above 0, and at most ${longestMs}`);
  }
  signal?.throwIfAborted();
  const left = new Cancellation();
  const abort = () => left.abort(signal?.reason);
  const timer = setTimeout(() => left.abort(new DOMException(`${complaint} in ${timeoutMs} ms`, "TimeoutError")), timeoutMs);
  signal?.addEventListener("abort", abort);
  try {
    return await new Promise<T>((resolve, reject) => {
      left.onAbort(() => reject(left.reason as Error));
      work(left, performance.now() + timeoutMs).then(resolve, reject);
    });
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abort);
  }
}
