// The sportsbook. A location check opens a session, and each bet shows the session's verdict to the gate again.

import { randomUUID } from "node:crypto";

import {
  type Ask, type Client, freshUntil, type Gate, GateError, type Location, type Network, type Preparation, ProblemError,
} from "@regioncheck/sdk";
import type { Assignment } from "@regioncheck/sdk/browser";
import { z } from "zod";

const tenant = "northline";
const region = "US-CO";
/** A challenge lives 30 s, and its submission may be repeated for as long again. */
const openForMs = 60_000;

/** A check stops as soon as it meets the limit and its gap is narrow, so few bettors wait this long. */
const patienceMs = 1500;

// These stand for a regulator's rules on rechecks. A rule that `regioncheck region recheck` sets applies too, and is signed.
/** No session outlasts this, however far from the border it is. */
const longestSeconds = 240;
/** A session is rechecked before a car at 120 km/h could reach the border, or after the shortest time. */
const [msPerKm, shortestMs] = [30_000, 30_000];

// A page's geolocation is easy to fake. A real book uses a product that resists that, and timing catches the fakes from far away.
const deviceSchema = z.object({
  lat: z.number().min(-90).max(90),
  lon: z.number().min(-180).max(180),
  accuracy_m: z.number().positive(),
  // An age, unlike a date, is right on a device whose clock is wrong.
  age_ms: z.number().min(0).max(1e12).default(0),
});
// A real backend takes the player from their login.
const player = z.string().trim().min(1).max(32);

export const glanceSchema = z.object({ device: deviceSchema.optional() });
export type Glance = z.infer<typeof glanceSchema>;

export const visitSchema = glanceSchema.extend({ player, subjectKey: z.string(), prepared: z.array(z.string()).optional() });
export type Visit = z.infer<typeof visitSchema>;

export const proofSchema = z.object({ session: z.string(), reports: z.array(z.string()) });
export type Proof = z.infer<typeof proofSchema>;

export const slipSchema = z.object({
  player,
  session: z.string(),
  selection: z.string().trim().min(1).max(100),
  stake: z.int().min(1).max(1000),
});
export type Slip = z.infer<typeof slipSchema>;

export interface Opened {
  session: string;
  assignment: Assignment;
}

export interface Proved {
  /** A second look, to measure and prove in the same session. */
  assignment?: Assignment;
}

export interface Decision extends Location {
  taken: boolean;
  nearKm: number;
  recheckInSeconds: number;
}

export interface Rules {
  /** The version of the border that the regulator has approved. */
  regionHash: string;
  /** How near to the state timing must put a bettor who is not confirmed. */
  nearKm: number;
  /** The kind of network that an address is on, and the limits for those kinds that are faster than the slowest. */
  networkOf?: (address: string) => Network;
  nearKmOn?: Partial<Record<Network, number>>;
  /** How much later than TCP the key may answer. A proxy leaves such a gap. */
  maxTcpGapMs?: number;
}

type LimitedAsk = Ask & { near_km: number };

/** The bet needs a new location check first. */
export class RecheckError extends Error {}

export class OtherDeviceError extends Error {
  override message = "this player has enrolled another device";
}

export class Book {
  // These stand for tables in the sportsbook's database.
  readonly #keys = new Map<string, string>();
  readonly #sessions = new Map<string, { ask: LimitedAsk; challenge: string; submitted: Set<string> }>();
  /** Each player's newest verdict. It outlasts their sessions, so that opening another clears no doubt about travel. */
  readonly #newest = new Map<string, { session: string; verdict: string }>();
  /** The session that each player opened last. No other may bet, or end its check, which began from an older verdict. */
  readonly #lastOpened = new Map<string, string>();

  constructor(
    private readonly client: Client,
    private readonly gate: Gate,
    private readonly rules: Rules,
  ) {}

  /** Names the verifiers that the page may connect to while the slip is filled in. */
  prepare({ device }: Glance): Promise<Preparation> {
    return this.client.prepare({ region, hint: device && { lat: device.lat, lon: device.lon } });
  }

  /** Starts a location check. The address is the one that the request came from. */
  async open({ player, subjectKey, device, prepared }: Visit, address: string): Promise<Opened> {
    const session = randomUUID();
    if ((this.#keys.get(player) ?? subjectKey) === subjectKey) this.#lastOpened.set(player, session);
    const network = this.rules.networkOf?.(address);
    const ask: LimitedAsk = {
      region,
      subject: player,
      subject_key: subjectKey,
      context: session, // No other session can use this verdict.
      expect_address: address,
      fresh_seconds: longestSeconds,
      // With these the service signs the decision, so the log shows why each bet was taken.
      device: device && {
        position: { lat: device.lat, lon: device.lon },
        accuracy_km: device.accuracy_m / 1000,
        measured_at: new Date(Date.now() - device.age_ms).toISOString(),
      },
      network,
      near_km: (network && this.rules.nearKmOn?.[network]) ?? this.rules.nearKm,
      patience_ms: patienceMs,
      max_tcp_gap_ms: this.rules.maxTcpGapMs,
      previous: this.#newest.get(player)?.verdict,
      prepared,
    };
    const { token, ...assignment } = await this.client.challenge(ask).catch((error: unknown) => {
      // The previous verdict's signing key has been revoked.
      if (!(error instanceof ProblemError && error.code === "bad_previous")) throw error;
      ask.previous = undefined;
      return this.client.challenge(ask);
    });
    // A player's first key is enrolled here. A real book enrols a device only after it has checked who holds it.
    if (!this.#keys.has(player)) this.#keys.set(player, subjectKey);
    if (this.#keys.get(player) !== subjectKey) throw new OtherDeviceError();
    this.#sessions.set(session, { ask, challenge: token, submitted: new Set() });
    setTimeout(() => this.#sessions.delete(session), openForMs + longestSeconds * 1000).unref();
    return { session, assignment };
  }

  /** Ends a location check, or asks for a second look: other verifiers may confirm a bettor who gave no location. */
  async prove({ session, reports }: Proof): Promise<Proved> {
    const open = this.#sessions.get(session);
    if (!open) throw new RecheckError("the session has ended");
    const submitted = open.challenge;
    const { token: verdict, retry_hint: hint } = await this.client.submit({ token: submitted, reports });
    // A submission that is repeated gives its old verdict again, which must not replace a later one.
    if (!open.submitted.has(submitted)) {
      if (this.#lastOpened.get(open.ask.subject) !== session) throw new RecheckError("the player has begun a later check");
      this.#newest.set(open.ask.subject, { session, verdict });
    }
    open.submitted.add(submitted);
    if (!hint) return {};
    // The answer to a challenge with a hint has no retry_hint, so there is never a third look. The prepared connections are used up.
    const { token, ...assignment } = await this.client.challenge({ ...open.ask, hint, prepared: [] });
    open.challenge = token;
    return { assignment };
  }

  async bet({ player, session }: Slip, address: string): Promise<Decision> {
    const [ask, newest, subjectKey] = [this.#sessions.get(session)?.ask, this.#newest.get(player), this.#keys.get(player)];
    if (!ask || !newest || !subjectKey) throw new RecheckError("there is no session");
    if (newest.session !== session || this.#lastOpened.get(player) !== session) {
      throw new RecheckError("the player's last check is not this session's");
    }
    if (ask.expect_address !== address) throw new RecheckError("the bet comes from another address than the last check");
    const [{ regionHash }, nearKm] = [this.rules, ask.near_km];
    const want = { tenant, region, regionHash, subject: player, subjectKey, address, context: session };
    const found = await this.gate.locate(newest.verdict, want, nearKm).catch((error: unknown) => {
      // The verdict is too old, or is of another key or border.
      throw error instanceof GateError && ["stale", "mismatch"].includes(error.code) ? new RecheckError(error.message) : error;
    });

    const { iat, min_km_inside, device } = found.claims;
    const depthKm = min_km_inside ?? (device ? device.km_inside - device.accuracy_km : 0);
    // A bettor who is taken on the device's word may have been driving since the device measured.
    const placedAt = iat - (found.result === "near" ? Math.max(device?.age_seconds ?? 0, 0) : 0);
    const leftMs = Math.min(placedAt * 1000 + Math.max(shortestMs, depthKm * msPerKm), freshUntil(found.claims)) - Date.now();
    if (leftMs <= 0) throw new RecheckError("the bettor may have reached the border since the last check");
    return { ...found, taken: found.result !== "neither", nearKm, recheckInSeconds: Math.floor(leftMs / 1000) };
  }
}
