import type { Challenge } from "../api.js";
import { Exchange } from "./exchange.js";
import type { SubjectKey } from "./key.js";
import { toBase64 } from "./wire.js";

/** The part of a challenge that a prover needs. The token can stay with the backend. */
export type Assignment = Pick<Challenge, "challenge" | "subject_key" | "verifiers">;

/** The shortest silence after which a verifier is left. TCP may take 200 ms to repeat a lost segment. */
const minPatienceMs = 250;
/** The fewest reports that can confirm. While it hangs on silent verifiers, the prover is this many times as patient. */
const quorum = 4;
const quorumPatience = 4;
/** Until some verifier has replied, the prover's own link may be the slow one. */
const linkPatience = 20;
/** Long enough for the exchanges with verifiers within 1,000 km. */
const awakeMs = 40;

/** Runs an exchange with each verifier, and resolves to their reports as soon as waiting longer cannot help. */
export async function measure(assignment: Assignment, key: SubjectKey): Promise<string[]> {
  if (assignment.subject_key !== key.text) throw new Error("the challenge is for a different key");
  let wake: () => void = () => undefined;
  const exchanges = assignment.verifiers.flatMap(({ websocket, ...target }) =>
    websocket ? [new Exchange(assignment.challenge, { ...target, websocket }, key, () => wake())] : [],
  );
  if (exchanges.length === 0) throw new Error("none of the challenge's verifiers has a WebSocket address");

  /** Waits until no exchange is in that state, and ends those whose verifier stays silent. */
  async function outwait(state: Exchange["state"]): Promise<void> {
    for (;;) {
      const [next] = exchanges
        .filter((exchange) => exchange.state === state)
        .map((exchange) => ({ exchange, at: leaveAt(exchange, exchanges) }))
        .sort((a, b) => a.at - b.at);
      if (!next) return;
      const wait = next.at - performance.now();
      if (wait <= 0) {
        next.exchange.end();
        continue;
      }
      const timer = setTimeout(() => wake(), Math.ceil(wait));
      await new Promise<void>((resolve) => (wake = resolve));
      clearTimeout(timer);
    }
  }

  // The browser has one thread for the network, so one verifier's handshake would delay another's probes.
  await outwait("connecting");
  const awake = stayAwake();
  for (const exchange of exchanges) if (exchange.state === "connected") exchange.begin();
  await outwait("measuring");
  awake.close();
  return exchanges.flatMap(({ report }) => (report ? [toBase64(report.report)] : []));
}

/** Keeps the event loop turning for a moment, or until it is closed. Waking for a probe would count as distance. */
function stayAwake(): MessagePort {
  const until = performance.now() + awakeMs;
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => (performance.now() < until ? port2.postMessage(null) : port1.close());
  port2.postMessage(null);
  return port1;
}

/** When a silent verifier is given up. Patience grows with the region's size, and with the delay of the prover's link. */
function leaveAt(exchange: Exchange, all: Exchange[]): number {
  const patience = Math.max(minPatienceMs, (2 * exchange.target.bound_us) / 1000);
  const access = Math.min(...all.map(({ lateness }) => lateness));
  if (access === Infinity) return exchange.dueAt + linkPatience * patience;

  const hopeful = all.filter(({ state, report }) => state !== "ended" || report?.measured);
  const ahead = hopeful.filter(({ state }) => state !== exchange.state);
  const needed = ahead.length < quorum && hopeful.length >= quorum;
  return exchange.dueAt + (needed ? quorumPatience : 1) * patience + 2 * access;
}
