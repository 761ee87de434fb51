import type { Challenge } from "../api.js";
import { ProverError } from "./errors.js";

/** The part of a challenge that a prover needs. The token can stay with the backend. */
export type Assignment = Pick<Challenge, "challenge" | "subject_key" | "verifiers" | "expect_address" | "patience_ms">;

/** The bits of an address, as a coordinator writes it or as its bytes with dots between. */
function bitsOf(address: string): string {
  if (!address.includes(":")) return address.split(".").map((byte) => Number(byte).toString(2).padStart(8, "0")).join("");
  const groupBits = (group: string) => (group ? parseInt(group, 16).toString(2).padStart(16, "0") : "");
  const [before = "", after = ""] = address.split("::").map((groups) => groups.split(":").map(groupBits).join(""));
  return before.padEnd(128 - after.length, "0") + after;
}

/** Whether a report from that address can pass. */
export function expects({ expect_address }: Assignment, address: string): boolean {
  const seen = bitsOf(address).replace(/^0{80}1{16}/, ""); // An IPv4 address may be in IPv6's form.
  return expect_address?.some((prefix) => {
    const [network = "", length] = prefix.split("/");
    const wanted = bitsOf(network);
    return wanted.length === seen.length && seen.startsWith(wanted.slice(0, Number(length)));
  }) ?? true;
}

/** Throws unless the key, as the API writes it, can answer the assignment from a browser. */
export function checkAssignment(assignment: Partial<Assignment> | undefined, key: string): void {
  const { challenge = "", subject_key, verifiers } = assignment ?? {};
  if (!/^[0-9a-f]{48}$/.test(challenge)) throw new ProverError("bad_challenge", "a challenge's id is 48 hexadecimal digits");
  if (subject_key !== key) throw new ProverError("wrong_key", "the challenge is for a different key");
  if (!verifiers?.some(({ websocket }) => websocket)) {
    throw new ProverError("bad_challenge", "none of the challenge's verifiers has a WebSocket address");
  }
  if (!verifiers.every(({ expect_us, bound_us }) => Number.isFinite(expect_us + bound_us))) {
    throw new ProverError("bad_challenge", "each of a challenge's verifiers needs expect_us and bound_us");
  }
}
