import { type Preparation, Prover } from "@regioncheck/sdk/browser";

import type { Decision, Glance, Opened, Proof, Proved, Slip, Visit } from "./book.js";

const words = {
  other_address: "The probes came from another address than the bet",
  unmeasured: "The probes did not get through",
  too_far: "Timing does not put the key near Colorado",
  tcp_gap: "The connection may go through a proxy",
  in_zone: "No bets can be taken in this place",
  zones_unproven: "The device may be in a place where no bets can be taken",
  impossible_travel: "The last check was too far from here",
  device_flagged: "The device's position may be faked",
  device_stale: "The device's position is too old",
  no_device: "No location given",
  device_outside: "The device is outside Colorado",
  device_vague: "The device's position is too vague for one so near the border",
  device_contradicted: "The device says Colorado, but timing contradicts it",
};
/** The backend's answer to a bet that needs a new location check. */
const recheck = 428;
/** A position this old still finds the right verifiers. A check takes none from the cache, since the bettor may have left the state. */
const hintAgeMs = 60_000;

let session = "";
let prepared: string[] = [];
const prover = new Prover();
const form = element("slip", HTMLFormElement);
const fields = element("fields", HTMLFieldSetElement);

// The first edit of the slip opens the connections. A check works without them.
form.addEventListener("input", () => void prepare().catch(() => undefined), { once: true });

async function prepare(): Promise<void> {
  const device = new FormData(form).has("locate") ? await locate(hintAgeMs) : undefined;
  prepared = await prover.prepare(await read<Preparation>(await post("/prepare", { device })));
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const entered = new FormData(form);
  fields.disabled = true;
  show("waiting", "Checking where you are…");
  try {
    await placeBet(entered);
  } catch (error) {
    show("refused", "The bet could not be placed", { Cause: (error as Error).message });
  } finally {
    fields.disabled = false;
  }
};

async function placeBet(entered: FormData): Promise<void> {
  const player = entered.get("player") as string;
  const slip = { player, selection: entered.get("selection") as string, stake: Number(entered.get("stake")) };
  let answer = await post("/bet", { ...slip, session });
  const checked = answer.status === recheck;
  if (checked) {
    const device = entered.has("locate") ? await locate(0) : undefined;
    const opened = await read<Opened>(await post("/open", { player, device, prepared, subjectKey: await prover.subjectKey() }));
    [session, prepared] = [opened.session, []];
    for (let { assignment }: Proved = opened; assignment; ) {
      ({ assignment } = await read<Proved>(await post("/prove", { session, reports: await prover.measure(assignment) })));
    }
    answer = await post("/bet", { ...slip, session });
  }
  const decision = await read<Decision>(answer);
  if (!decision.taken) session = ""; // The next try is measured again.
  describe(`$${slip.stake} on ${slip.selection}, for ${player}`, decision, checked);
}

/** Resolves to undefined if the user or the device will not say. */
function locate(maximumAge: number): Promise<Glance["device"]> {
  return new Promise((resolve) => {
    navigator.geolocation.getCurrentPosition(
      ({ coords, timestamp }) => {
        resolve({ lat: coords.latitude, lon: coords.longitude, accuracy_m: coords.accuracy, age_ms: Math.max(Date.now() - timestamp, 0) });
      },
      () => resolve(undefined),
      { timeout: 3000, maximumAge },
    );
  });
}

function post(path: string, body: Glance | Visit | Proof | Slip): Promise<Response> {
  return fetch(path, { method: "POST", body: JSON.stringify(body), redirect: "error" });
}

async function read<T>(response: Response): Promise<T> {
  const answer: unknown = await response.json();
  if (!response.ok) throw new Error((answer as { error: string }).error);
  return answer as T;
}

function describe(bet: string, { taken, result, nearKm, doubts, recheckInSeconds, claims }: Decision, checked: boolean): void {
  const meaning = {
    confirmed: `Confirmed: the key was at least ${Math.floor(claims.min_km_inside ?? 0)} km inside Colorado.`,
    near: `Near: the device is in Colorado, and the key was within ${nearKm} km of it. That rules out a farther proxy, but not a neighbouring state.`,
    neither: "Neither confirmed nor near.",
  };
  const title = result === "confirmed" ? "Bet taken" : "Bet taken on the device's own location";
  show(taken ? "taken" : "refused", taken ? title : "Bet not taken", {
    Bet: bet,
    Result: meaning[result],
    ...(doubts.length > 0 && { Doubts: doubts.map((doubt) => words[doubt]).join(". ") }),
    ...(claims.travel?.clears_at && { "Try again": `After ${new Date(1000 * claims.travel.clears_at).toLocaleString()}` }),
    Verdict: claims.reason ? `${claims.outcome} (${claims.reason})` : claims.outcome,
    ...(taken && { Session: `${checked ? "Checked just now" : "Checked earlier"}, and again in ${recheckInSeconds} s` }),
  });
}

/** Everything is set as text, never as markup. */
function show(state: string, title: string, facts: Record<string, string> = {}): void {
  element("result", HTMLElement).className = state;
  element("title", HTMLElement).textContent = title;
  const cell = (tag: string, textContent: string) => Object.assign(document.createElement(tag), { textContent });
  const cells = Object.entries(facts).flatMap(([name, value]) => [cell("dt", name), cell("dd", value)]);
  element("facts", HTMLElement).replaceChildren(...cells);
}

function element<T>(id: string, type: new () => T): T {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no #${id}`);
  return found;
}
