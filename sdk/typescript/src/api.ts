// The JSON of the HTTP API, version 1, as far as a check needs it. Binary data is standard base64.

export interface Point {
  lat: number;
  lon: number;
}

export interface Circle {
  centre: Point;
  radius_km: number;
}

/** A protection that an ask goes without. */
export type Waiver = "anchor" | "survive_liar";

/** An IP address or a prefix such as `192.0.2.0/24`, or a list of up to 8. None may be wider than /16, or /32 in IPv6. */
export type Addresses = string | string[];

/**
 * Changes what CONFIRMED needs. The default is one disc wholly inside the region (an anchor), and an overlap that
 * stays inside with any one report left out.
 */
export interface Policy {
  /** How many reports must count, from 4 to 8. */
  min_verifiers?: number;
  /**
   * Requires two discs wholly inside, which stops one lying verifier together with copies of the key. It is off by default
   * because it needs two verifiers inside the region, near the subject, and confirms about a quarter fewer honest bettors.
   * Turn it on where a cheater might control a verifier and the region has two inside. See journal/default-rule.md.
   */
  two_anchors?: boolean;
  /** The only way to ask for less. A gate refuses a waiver that it was not told of. */
  waive?: Waiver[];
  /** In a token, says that this protection applied. In an ask it changes nothing. */
  survive_liar?: boolean;
  /** In a token, says that this protection applied. In an ask it changes nothing. */
  anchor?: boolean;
}

/** What the subject's own location check says. The service cannot check it, and takes the tenant's word. */
export interface DevicePosition {
  position: Point;
  /** How far from the position the device may be. */
  accuracy_km: number;
  /** When the position was measured, as `Date.toISOString` writes it. More than 120 s ago gives the doubt `device_stale`. */
  measured_at?: string;
  flags?: DeviceFlag[];
}

/** Something that a platform knows against its own position. Any gives the doubt `device_flagged`. */
export type DeviceFlag = "mocked" | "emulator" | "rooted" | "tampered" | "remote_control";

/** An ask's device, as its verdict gives it. */
export interface StatedDevice extends DevicePosition {
  /** How far the position is inside the border: zero or less if it is outside. */
  km_inside: number;
  /** From `measured_at` to the challenge's issue. */
  age_seconds?: number;
  /** The discs of two valid reports each miss the position's circle. It needs rule 5. */
  excluded?: boolean;
  /** Always `tenant`, as a reminder that the position was not measured. */
  stated_by: string;
}

/** What a verdict and a device show together. `near` rests on the device, and is never CONFIRMED. */
export type Decision = "confirmed" | "near" | "neither";

/** What is wrong with a verdict or with a device, in the order in which it is looked for. */
export type Doubt =
  | "other_address" | "unmeasured" | "too_far" | "tcp_gap" | "in_zone" | "impossible_travel" | "device_flagged" | "device_stale"
  | "no_device" | "device_outside" | "device_vague" | "device_contradicted" | "zones_unproven";

/** The kind of link behind an address, by the tenant's word. `cable` is also for DSL, and for a home of unknown kind. */
export const networks = ["fibre", "cable", "mobile", "satellite", "business", "hosting"] as const;
export type Network = (typeof networks)[number];

/** Why a check was made. It is the tenant's word, and changes nothing else in a verdict. */
export type Trigger = "sign_in" | "action" | "timer" | "address_change" | "movement" | "retry";

/** A region's rule for how long a verdict is fresh. */
export interface Recheck {
  /** A verdict's life ends when the subject could have reached the border or a zone at this speed. */
  speed_kmh?: number;
  max_seconds?: number;
}

/** What a verdict says of its region's exclusion zones. Its outcome takes no notice of them. */
export interface ZoneFinding {
  /** The version of the zones. It is no part of `region_hash`. */
  hash: string;
  /** `device_clear` is only the device's word, which a gate takes only if told to. */
  status: "proven_clear" | "device_clear" | "inside" | "unknown";
  /** The zone's, with `inside`. */
  name?: string;
  /** The least distance to any zone, on the word of whatever the status names. */
  km_clear?: number;
  /** The ask's `zones_by_device`. */
  by_device?: boolean;
}

/** Compares a verdict with its ask's `previous`. */
export interface Travel {
  /** Where that or one before it put the subject. From rule 7 on, it is the one from which the journey takes the greatest speed. */
  from: { challenge: string; iat: number; within?: Circle; timed_in?: string; device?: Circle; device_age_seconds?: number };
  /** The rest of the earlier verdicts that were compared, from rule 7 on. */
  others?: Travel["from"][];
  /** The least distance from `from`, and the most time that can have passed. */
  km: number;
  seconds: number;
  impossible: boolean;
  /** From when, in Unix seconds, a check that found the same places would not be impossible. */
  clears_at?: number;
}

/** What the tenant's other location check said. It changes nothing in a verdict. */
export type Reference = "pass" | "fail";

export interface Ask {
  /** An ask needs either this or `regions`. */
  region?: string;
  /** Needs `device`. The first that holds its position is checked. If none does, the ask is refused with `outside_regions`. */
  regions?: string[];
  /** The tenant's name for whoever is checked. */
  subject: string;
  /** The subject's public key: `Prover.subjectKey()` in a browser. */
  subject_key: string;
  /** Where the subject is thought to be. It steers only which verifiers are picked. */
  hint?: Point;
  /** Must hold the address that each verifier sees. Without it, they must all see the same one. */
  expect_address?: Addresses;
  /** Comes back in the verdict, and ties it to one purpose, such as a wager. */
  context?: string;
  policy?: Policy;
  /** Gives the verdict a `decision`. `near` needs the key to be proven within this distance of the region. */
  near_km?: number;
  /** Needs `near_km`. Its position also serves as the hint, unless the ask has one. */
  device?: DevicePosition;
  reference?: Reference;
  /** Lets the decision take the device's word that it is clear of the region's zones. A gate must be told too. */
  zones_by_device?: boolean;
  /** The token of the subject's last verdict. It needs `near_km`, and can only add the doubt `impossible_travel`. */
  previous?: string;
  trigger?: Trigger;
  network?: Network;
  /** Lets verifiers probe for up to so long, from 100 to 2000, until the key is proven within `near_km`. */
  patience_ms?: number;
  /** Gives the doubt `tcp_gap` unless the key is shown to answer within so long of TCP. It is only for browsers, and needs `near_km`. */
  max_tcp_gap_ms?: number;
  /** Shortens how long after the challenge's issue its verdict is fresh. */
  fresh_seconds?: number;
  /** A commitment whose data each answer must come from. A browser cannot prove one. */
  data?: string;
  /** The ids from `Prover.prepare`, at most 8. They steer only which verifiers are picked. */
  prepared?: string[];
  /** Asks for a second look, aimed by the reports of a check that had no hint. Most are refused with `no_second_look`. */
  after?: FirstLook;
}

/** A challenge's token, and the reports that were submitted with it. */
export interface FirstLook {
  token: string;
  reports?: string[];
}

/** Asks which verifiers a check would likely use. Give the hint and the policy that its ask will have. */
export interface PreparationRequest {
  region: string;
  hint?: Point;
  policy?: Policy;
}

export interface Preparation {
  verifiers: { id: string; websocket: string; expect_us: number; spare?: boolean }[];
  /** How long a verifier keeps a connection that has sent nothing. */
  idle_ms: number;
}

/** One verifier picked for a challenge. */
export interface Target {
  id: string;
  udp: string;
  websocket?: string;
  pass: string;
  /** The likely round trip. */
  expect_us: number;
  /** The longest round trip that counts. */
  bound_us: number;
  /** It is called only if another fails or is late. */
  spare?: boolean;
  /** Its disc decides the proof, and does its part at this round trip. */
  needed_us?: number;
  /** More probes than this are not worth making. */
  probes?: number;
}

export interface Challenge {
  challenge: string;
  /** Lets its bearer submit. */
  token: string;
  subject_key: string;
  expires_at: string;
  verifiers: Target[];
  /** The ask's, as prefixes. A prover must not use a connection that it has kept from another address. */
  expect_address?: string[];
  /** The one that was chosen, if the ask listed several. */
  region?: string;
  /** The ask's commitment, if it had one. */
  data?: string;
  /** Set if the ask wanted its verdict fresh for longer than the tenant's setting allows. It is that limit. */
  fresh_seconds?: number;
  /** Set if the verifiers may probe for so long. */
  patience_ms?: number;
}

export interface Submission {
  token: string;
  reports?: string[];
  with_evidence?: boolean;
}

/** What a verdict says. It stands both in the answer and, signed, in its token. */
export interface Finding {
  challenge: string;
  tenant: string;
  seq: number;
  region: string;
  outcome: "CONFIRMED" | "REJECTED" | "INCONCLUSIVE";
  /** Why the outcome is not CONFIRMED, such as `near_border`. */
  reason: string;
  /** The version of the rules that it was judged by. It is absent in the first. */
  rule?: number;
  /** What the check located. It is absent in the first rule, which knew only the key. */
  proof?: "key" | "data";
  /** The commitment, if the proof is `data`. */
  data?: string;
  /** The protections that the ask went without. The figures go without them too. */
  waived?: Waiver[];
  /** Holds a holder of the key. It is absent with too few reports, `discs_disagree` or `address_mismatch`. */
  within?: Circle;
  /** A holder of the key was at most this far from the region. It comes with `within`. */
  max_km_outside?: number;
  /** A holder of the key was at least this far inside the border. It comes with CONFIRMED. */
  min_km_inside?: number;
  /** Where the verifiers saw the answers come from, each once. They need two valid reports. */
  addresses?: string[];
  anchored: boolean;
  /** Weighs all the above together with the device. It comes with `near_km`. */
  decision?: Decision;
  /** The cause of `neither`, and absent with `near`. With `confirmed` it can only be about the device or travel. */
  doubt?: Doubt;
  /** All that hold, in their order. They come with rule 5, and with any ask that needed cluster version 4. */
  doubts?: Doubt[];
  /** These seven are the ask's. */
  near_km?: number;
  device?: StatedDevice;
  reference?: Reference;
  trigger?: Trigger;
  network?: Network;
  patience_ms?: number;
  max_tcp_gap_ms?: number;
  /** By how much the key's round trip was longer than TCP's own. A small one does not show that there is no tunnel. */
  tcp_gap_ms?: number;
  zones?: ZoneFinding;
  travel?: Travel;
  recheck?: Recheck;
  /** How long after `iat` the verdict is fresh. It overrules `exp`, which is 1 if an older gate would wrongly take the verdict. */
  life_seconds?: number;
}

/** One picked verifier's part in a verdict. */
export interface Measurement {
  verifier: string;
  listing: string;
  counted: boolean;
  reason?: string;
  rtt_us?: number;
  tcp_us?: number;
  radius_km?: number;
  address?: string;
  report?: string;
}

export interface Verdict extends Finding {
  subject: string;
  saved_at: string;
  /** A JWT of the verdict's claims, for `Gate.pass`. */
  token: string;
  evidence?: { measurements: Measurement[]; record: string };
  /** The subject has been erased, at that time and by that API key. `subject` and `token` are then empty. */
  redacted?: { at: string; by: string; token: string };
  /** A new challenge, asked with this as its hint, may be confirmed. It is an estimate, and is not signed. */
  retry_hint?: Point;
}

/** The signed contents of a verdict's token. */
export interface Claims extends Finding {
  iss: string;
  sub: string;
  subject_key: string;
  context: string;
  /** When the challenge was issued, in Unix seconds. */
  iat: number;
  /** When the verdict stops being fresh, in Unix seconds. */
  exp: number;
  saved_ms: number;
  region_hash: string;
  policy?: Policy;
  /** The signal speed that the judge assumed, in km per ms. */
  speed: number;
  picked: number;
  counted: number;
  evidence_hash: string;
  chain: string;
}

/** An error answer, in the form of RFC 9457. */
export interface Problem {
  title: string;
  status: number;
  code: string;
  detail: string;
  retry_after_ms?: number;
  /** With `overloaded`, says that every coordinator would answer the same. */
  everywhere?: boolean;
}
