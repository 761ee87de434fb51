// What the page reads of the Go types in api/ and in the two packages named console.

export interface Point {
  lat: number;
  lon: number;
}

export interface Key {
  tenant?: string;
  scopes: string[];
  label?: string;
  tenants: string[];
}

export interface Verifier {
  name: string;
  metro: string;
  position: Point;
  up: boolean;
  in_service: boolean;
  problems?: { route: string; cause: string; detail: string }[];
  standing: string;
  note?: string;
  draining: boolean;
  busy: number;
}

export interface Status {
  replicas: { name: string; leader: boolean; version?: string; problem?: string; safe_to_stop: boolean }[];
  coordinators: { name: string; version?: string; problem?: string; safe_to_stop: boolean }[];
  verifiers: Verifier[];
  unsurrounded: string[];
  unanchored: string[];
  resting_on_one: string[];
}

export type Counts = Partial<Record<string, number>>;

export interface Slot {
  end_ms: number;
  outcomes: Counts;
  p50_ms?: number;
  p99_ms?: number;
}

export interface Activity {
  slot_ms: number;
  slots: Slot[];
  total: Slot;
  reasons: { outcome: string; reason: string; count: number }[];
  regions: { name: string; recent: Counts; earlier: Counts; reasons: Counts }[];
  missing: string[];
  removed: string[];
  started: { name: string; at: string }[];
  losses: { region: string; before: number; after: number }[];
}

export interface Verdict {
  challenge: string;
  region: string;
  outcome: string;
  why: string;
  tenant: string;
  subject: string;
  context: string;
  addresses?: string[];
  rule?: number;
  waived?: string[];
  saved_at: string;
  took_ms: number;
  redacted?: boolean;
  decision?: string;
  doubt?: string;
  near_km?: number;
  device?: { position: Point; accuracy_km: number; km_inside: number };
  reference?: string;
  zones?: { status: string; name?: string; km_clear?: number; by_device?: boolean };
}

export interface Removal {
  erased?: Verdict;
  gone?: boolean;
}

export interface Found {
  verdicts: Verdict[];
  older?: string;
  reached?: string;
}

export interface Measurement {
  verifier: string;
  counted: boolean;
  reason?: string;
  rtt_us?: number;
  radius_km?: number;
}

export interface Explained extends Verdict {
  sentence: string;
  measurements: Measurement[];
  maps: string[];
}

export interface Tally {
  states: Counts;
  flagged: number;
}

export interface Site extends Tally {
  site: string;
  region: string;
  position: Point;
}

export interface Server {
  name: string;
  region: string;
  site: string;
  state: string;
  cause?: string;
  flagged: boolean;
  address?: string;
  expect_address?: string[];
  challenge?: string;
  checked_at?: string;
}

export interface Fleet extends Tally {
  sites: Site[];
  servers: Server[];
  next?: string;
  outages: { region?: string; from: string }[];
}

/** A class of console.css that gives a colour. */
export type Tone = "good" | "accent" | "idle" | "unsure" | "bad";

/** So many things of one tone at one place on a map. */
export interface Mark {
  label: string;
  position: Point;
  tone: Tone;
  count: number;
}

/** One page of the console. `refresh` fills in `nodes`, at first and then every `everyMs`. */
export interface View {
  nodes: Node[];
  refresh: () => Promise<unknown>;
  everyMs: number;
}
