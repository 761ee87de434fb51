import { type Assignment, expects } from "./assignment.js";
import { type Check, Exchange } from "./exchange.js";
import { stayAwake } from "./idle.js";
import type { SubjectKey } from "./key.js";
import { farthestFirst, type Sockets } from "./sockets.js";
import { toBase64 } from "./wire.js";

/** The shortest silence after which a verifier is left. TCP may take 200 ms to repeat a lost segment. */
const minPatienceMs = 250;
/** A verifier may also be silent for this many times the expected round trip to the farthest one. */
const patientTrips = 4;
/** After this share of its patience a verifier is late: the others go on without it, and the spares are called. */
const lateShare = 1 / 5;
/**
 * After this share, a connection that was idle is taken for dead. A full verifier has refused by then, so it is not
 * sent handshakes for being slow.
 */
const redialShare = 4 / 5;
/** The fewest reports that can confirm. While it hangs on silent verifiers, the prover is this many times as patient. */
const quorum = 4;
const quorumPatience = 4;
/** Until some verifier has replied, the prover's own link may be the slow one. */
const linkPatience = 20;

/** Runs an exchange with each verifier, and resolves to their reports as soon as waiting longer cannot help, or the caller has left. */
export async function measure(assignment: Assignment, key: SubjectKey, sockets: Sockets, left?: AbortSignal): Promise<string[]> {
  const targets = assignment.verifiers.flatMap(({ websocket, ...target }, index) => (websocket ? [{ ...target, websocket, index }] : []));
  const spares = targets.sort(farthestFirst).filter(({ spare }) => spare);
  const [exchanges, deciding]: [Exchange[], Exchange[]] = [[], []];
  let wake: () => void = () => undefined;
  let sleep: (() => void) | undefined;
  const check: Check = {
    challenge: assignment.challenge,
    key,
    sockets,
    // Near verifiers go on until all are done, since their probes keep the browser's threads warm for one another.
    decided: () => assignment.patience_ms ? exchanges.filter(meetsLimit).length >= 2 : deciding.length > 0 && deciding.every(({ settled, state }) => settled || state === "ended"),
    changed: () => wake(),
  };
  const call = (some: typeof targets) => some.forEach((target) => exchanges.push(new Exchange(check, target)));

  left?.addEventListener("abort", () => wake());

  try {
    // Open connections may go on working after new ones have begun to leave by another address.
    sockets.closeUnless((address) => expects(assignment, address));
    call(targets.filter(({ spare }) => !spare));
    deciding.push(...exchanges.filter(({ target }) => target.needed_us));
    while (!left?.aborted) {
      const now = performance.now();
      for (const exchange of exchanges) if (deadlines(exchange, exchanges).redialAt <= now) exchange.redial();
      for (const exchange of exchanges) if (deadlines(exchange, exchanges).leaveAt <= now) exchange.end();
      const late = (exchange: Exchange) => deadlines(exchange, exchanges).lateAt <= now;
      if (spares.length > 0 && (exchanges.length < quorum || exchanges.some((one) => failed(one) || late(one)))) {
        call(spares.splice(0));
        continue;
      }
      // The browser has one thread for the network, so one verifier's handshake would delay another's probes.
      if (sleep || !exchanges.some((one) => one.state === "connecting" && !late(one))) {
        for (const exchange of exchanges.filter(({ state }) => state === "connected")) {
          sleep ??= stayAwake();
          exchange.begin();
        }
      }
      if (exchanges.every(({ state }) => state === "ended")) break;
      const times = exchanges.map((exchange) => deadlines(exchange, exchanges));
      const next = Math.min(...times.map(({ lateAt, redialAt, leaveAt }) => Math.min(redialAt, lateAt > now ? lateAt : leaveAt)));
      const timer = setTimeout(() => wake(), Math.ceil(next - now));
      await new Promise<void>((resolve) => (wake = resolve));
      clearTimeout(timer);
    }
    return exchanges.flatMap(({ report }) => (report ? [toBase64(report.report)] : []));
  } finally {
    sleep?.();
    for (const exchange of exchanges) exchange.end();
    // If the device has changed networks, older connections have another address, and would spoil the next verdict too.
    if (new Set(exchanges.flatMap(({ report }) => (report?.measured ? [report.address] : []))).size > 1) sockets.closeAll();
    else sockets.closePrepared();
  }
}

/** In a patient check, two such reports prove the key near enough. */
function meetsLimit({ report, target }: Exchange): boolean {
  return report?.measured === true && report.roundTripUs <= (target.needed_us ?? 0);
}

function failed({ state, report }: Exchange): boolean {
  return state === "ended" && !report?.measured;
}

/**
 * When a silent verifier is late, when it is called again, and when it is given up. Patience grows with the distance to the verifiers that are
 * called, and with the delay of the prover's link. The bound, which is long in a large region, only caps it.
 */
function deadlines(exchange: Exchange, all: Exchange[]): { lateAt: number; redialAt: number; leaveAt: number } {
  if (exchange.state === "ended" || exchange.state === "connected") return { lateAt: Infinity, redialAt: Infinity, leaveAt: Infinity };
  const farthestUs = Math.max(...all.map(({ target }) => target.expect_us));
  const patience = Math.max(minPatienceMs, Math.min(patientTrips * farthestUs, 2 * exchange.target.bound_us) / 1000);
  const access = Math.min(...all.map(({ lateness }) => lateness));
  const redialAfter = exchange.mayBeDead ? redialShare * patience : Infinity;
  if (access === Infinity) return { lateAt: exchange.dueAt + patience, redialAt: exchange.dueAt + redialAfter, leaveAt: exchange.dueAt + linkPatience * patience };

  const needed = all.filter(({ report }) => report?.measured).length < quorum && all.filter((one) => !failed(one)).length >= quorum;
  const dueAt = exchange.dueAt + 2 * access;
  return { lateAt: dueAt + lateShare * patience, redialAt: dueAt + redialAfter, leaveAt: dueAt + (needed ? quorumPatience : 1) * patience };
}
