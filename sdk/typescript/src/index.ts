// For a tenant's backend. The prover is in "@regioncheck/sdk/browser".
export type * from "./api.js";
export { Client, type ClientConfig, ProblemError } from "./client.js";
export type { CallOptions } from "./deadline.js";
export { DoubtedError, freshUntil, Gate, type GateConfig, GateError, NotClearError, NotConfirmedError, NotNearError } from "./gate.js";
export type { Device, Location } from "./locate.js";
export { type PreviousStore, Session, type SessionConfig } from "./session.js";
export type { Want } from "./want.js";
