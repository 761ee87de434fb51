import { base64url, compactVerify, errors, type JSONWebKeySet } from "jose";

import { holdAll } from "./addresses.js";
import type { Claims, Doubt } from "./api.js";
import type { CallOptions } from "./deadline.js";
import { KeyCache, keysLifeMs, refetchPauseMs } from "./keys.js";
import { boundKm, clearOfZones, confirmedDoubt, type Device, hasTcpGap, isDevice, type Location, statedDoubt, weigh } from "./locate.js";
import { mismatchOf, mistakeIn, type Want } from "./want.js";

/** The lowest signal speed, in km per ms, that bounds real fibre. */
const leastSpeed = 205;
/** How far ahead of this machine's clock a verdict may be dated. */
const clockSlackMs = 60_000;
/** Just short of the distance that all of the Earth is within. */
const maxNearKm = 20_000;

/** Why the gate stopped a token. */
export class GateError extends Error {
  override name = "GateError";

  constructor(
    readonly code: "bad_want" | "forged" | "mismatch" | "stale" | "lab" | "not_confirmed" | "doubted" | "not_near" | "not_clear",
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** A true, fresh verdict for what was wanted, whose outcome is not CONFIRMED. */
export class NotConfirmedError extends GateError {
  override name = "NotConfirmedError";

  constructor(readonly claims: Claims) {
    super("not_confirmed", `the verdict is ${claims.outcome} (${claims.reason})`);
  }
}

/** A CONFIRMED that would pass, but that the ask's device or previous verdict speaks against. */
export class DoubtedError extends GateError {
  override name = "DoubtedError";

  constructor(
    readonly claims: Claims,
    readonly doubt: Doubt,
  ) {
    super("doubted", `the verdict is CONFIRMED, but has the doubt ${doubt}`);
  }
}

/** A true, fresh verdict for what was wanted, which proves no holder of the key within `km`, or has a `doubt`. */
export class NotNearError extends GateError {
  override name = "NotNearError";

  constructor(
    readonly claims: Claims,
    readonly km: number,
    /** Set if the key is near enough, but the ask's device or previous verdict speaks against the subject. */
    readonly doubt?: Doubt,
  ) {
    const tooFar = `the verdict (${claims.reason}) does not prove the key within ${km} km of the region`;
    super("not_near", doubt ? `the verdict has the doubt ${doubt}` : tooFar);
  }
}

/** A verdict that would pass, but for its region's exclusion zones. */
export class NotClearError extends GateError {
  override name = "NotClearError";

  constructor(readonly claims: Claims) {
    super("not_clear", `the verdict does not prove the key clear of the region's zones: its status is ${String(claims.zones?.status)}`);
  }
}

/** When a verdict stops being fresh, in Unix milliseconds. */
export function freshUntil({ iat, exp, life_seconds }: Claims): number {
  return 1000 * (life_seconds === undefined ? exp : iat + life_seconds);
}

export interface GateConfig {
  /** Fetches the published keys, as `Client.keys` does. The gate uses them for a minute, or for five while its fetches fail. */
  keys: () => Promise<JSONWebKeySet>;
  /** Accepts verdicts from a slowed map. */
  lab?: boolean;
}

/** Checks verdicts' tokens for a service that relies on them. A call's `options` limit its wait for the keys. */
export class Gate {
  readonly #keys;
  readonly #lab;

  constructor({ keys, lab }: GateConfig) {
    this.#keys = new KeyCache(keys);
    this.#lab = lab === true;
  }

  /**
   * Weighs a verdict and the subject's device, which is by default the one that the verdict's ask had. It gives an
   * answer for every true, fresh verdict for what is wanted, even one of another address. `near` needs a bound of at
   * most `nearKm`. Given the ask's own limit, address and `zonesByDevice`, and no `confirmedDespite`, the answer is the
   * decision that the service signs under rule 5. Only the ask's device has been tested against each disc.
   */
  async locate(token: string, want: Want, nearKm: number, device?: Device, options?: CallOptions): Promise<Location> {
    checkDistance(nearKm);
    if (device !== undefined && !isDevice(device)) {
      throw new GateError("bad_want", "a device needs a position, an accuracyKm above zero and a kmInside");
    }
    const claims = await this.#read(token, want, options);
    return weigh(claims, want, atAddress(claims, want), nearKm, device);
  }

  /**
   * Resolves to the claims of a verdict's token if it is a fresh CONFIRMED for what is wanted, with no doubt against it.
   * See `Want.confirmedDespite`. Otherwise it rejects with a GateError, or with whatever kept it from fetching the keys.
   *
   * A token passes as often as it is shown: to spend it once, give each challenge a context that is used once, such
   * as the wager's id.
   */
  async pass(token: string, want: Want, options?: CallOptions): Promise<Claims> {
    const claims = await this.#readAtAddress(token, want, options);
    if (claims.outcome !== "CONFIRMED") throw new NotConfirmedError(claims);
    if (!clearOfZones(claims, want)) throw new NotClearError(claims);
    const doubt = confirmedDoubt(claims, want.confirmedDespite);
    if (doubt) throw new DoubtedError(claims, doubt);
    return claims;
  }

  /**
   * Resolves to the claims of a fresh verdict for what is wanted if it proves, with the protections of CONFIRMED, that
   * a holder of the key was within `km` of the region. That is not CONFIRMED: every neighbouring place is near too,
   * even one that the verdict shows to be outside. Use it only to back or contradict another check of location.
   *
   * It refuses a gap over the ask's limit, impossible travel and a flagged or stale device, and a CONFIRMED for the doubts that `pass` does. See `Want.nearDespite`.
   */
  async near(token: string, want: Want, km: number, options?: CallOptions): Promise<Claims> {
    checkDistance(km);
    const claims = await this.#readAtAddress(token, want, options);
    if (boundKm(claims, want.policy?.min_verifiers) > km) throw new NotNearError(claims, km);
    if (!clearOfZones(claims, want)) throw new NotClearError(claims);
    if (hasTcpGap(claims)) throw new NotNearError(claims, km, "tcp_gap");
    const { nearDespite = [], confirmedDespite = [] } = want;
    const doubt = claims.outcome === "CONFIRMED" ? confirmedDoubt(claims, [...nearDespite, ...confirmedDespite]) : statedDoubt(claims, nearDespite);
    if (doubt) throw new NotNearError(claims, km, doubt);
    return claims;
  }

  async #readAtAddress(token: string, want: Want, options?: CallOptions): Promise<Claims> {
    const claims = await this.#read(token, want, options);
    if (atAddress(claims, want)) return claims;
    throw new GateError("mismatch", `the verdict's verifiers saw ${JSON.stringify(claims.addresses ?? [])}, not ${JSON.stringify(want.address)}`);
  }

  /** Resolves to the claims of a true, fresh verdict for what is wanted, whatever its outcome and its addresses. */
  async #read(token: string, want: Want, options?: CallOptions): Promise<Claims> {
    const mistake = mistakeIn(want);
    if (mistake) throw new GateError("bad_want", mistake);
    const claims = await this.#open(token, options);
    const mismatch = mismatchOf(claims, want);
    if (mismatch) throw new GateError("mismatch", mismatch);
    const now = Date.now();
    const age = now - claims.iat * 1000;
    if (!(now < freshUntil(claims) && age >= -clockSlackMs && age <= (want.maxAgeMs ?? Infinity))) {
      const life = `a life of ${freshUntil(claims) / 1000 - claims.iat} s, which the tenant's fresh_seconds and the region's rule limit`;
      throw new GateError("stale", `the verdict is not fresh: its challenge was issued ${Math.round(age / 1000)} s ago, with ${life}`);
    }
    if (!(claims.speed >= leastSpeed || this.#lab)) {
      throw new GateError("lab", "the verdict comes from a lab, where signals are taken to be slower than in real fibre");
    }
    return claims;
  }

  async #open(token: string, options?: CallOptions): Promise<Claims> {
    const forged = (why: string, cause?: ErrorOptions) =>
      new GateError("forged", `the verdict is not one that the service signed: ${why}`, cause);

    const verify = async (maxAgeMs: number) => compactVerify(token, await this.#keys.get(maxAgeMs, options), { algorithms: ["EdDSA"] });
    const { payload, protectedHeader } = await verify(keysLifeMs)
      .catch((cause: unknown) => {
        if (cause instanceof errors.JWKSNoMatchingKey) return verify(refetchPauseMs);
        throw cause;
      })
      .catch((cause: unknown) => {
        const tokensFault = cause instanceof errors.JOSEError && !(cause instanceof errors.JWKSInvalid);
        throw tokensFault ? forged(cause.message, { cause }) : cause;
      });
    // The same keys sign the heads of audit logs, under another type.
    if (protectedHeader.typ !== "JWT" || !protectedHeader.kid) throw forged("its header is not a verdict's");
    // jose reads several spellings of one signature, which would slip past a caller's list of spent tokens.
    const signature = token.slice(token.lastIndexOf(".") + 1);
    if (base64url.encode(base64url.decode(signature)) !== signature) throw forged("its signature is spelt another way");
    return JSON.parse(new TextDecoder().decode(payload)) as Claims;
  }
}

function checkDistance(km: number): void {
  if (!(Number.isFinite(km) && km >= 0 && km <= maxNearKm)) {
    throw new GateError("bad_want", `the distance must be a number from 0 to ${maxNearKm} km`);
  }
}

function atAddress(claims: Claims, { address }: Want): boolean {
  return address === undefined || holdAll(address, claims.addresses ?? []);
}
