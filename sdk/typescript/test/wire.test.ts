import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { type Bytes, Wire } from "../dist/browser/wire.js";
import { inRepository } from "./lab.js";

const [, vectors = ""] = readFileSync(inRepository("docs/protocol.md"), "utf8").split(/```vectors|```\n*$/m);

function hex(name: string): string {
  const found = new RegExp(`^${name} +(\\w+(?:\\n +\\w+)*)`, "m").exec(vectors)?.[1];
  assert.ok(found, `docs/protocol.md has no vector ${name}`);
  return found.replace(/\s/g, "");
}

const vector = (name: string): Bytes => new Uint8Array(Buffer.from(hex(name), "hex"));
const wire = new Wire(hex("challenge"), "den-1");
const probe = vector("probe");

test("the packets that are sent are the protocol's vectors", () => {
  const [d, x] = [vector("subject_seed"), vector("subject_key")].map((bytes) => Buffer.from(bytes).toString("base64url"));
  const key = createPrivateKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", d, x } });
  assert.deepEqual(wire.hello(vector("subject_key"), vector("pass")), vector("hello").with(83, 32).with(116, 3), "it wants 32 probes and their status, and takes an unchecked report");
  assert.deepEqual(wire.signed(probe), vector("answer_signed"));
  assert.deepEqual(wire.answer(probe, new Uint8Array(sign(null, wire.signed(probe), key)), false), vector("answer"));
});

test("the protocol's vectors are read", () => {
  assert.deepEqual(wire.parse(probe), { kind: "probe", number: 2, status: 0 });
  assert.deepEqual(wire.parse(vector("report_packet")), { kind: "report", report: vector("report"), measured: true, roundTripUs: 1234, address: "192.0.2.7" });
  const unchecked = new Uint8Array([...vector("report_packet").subarray(0, 26), ...vector("unchecked")]);
  assert.deepEqual(wire.parse(unchecked), { kind: "report", report: vector("unchecked"), measured: true, roundTripUs: 1234, address: "192.0.2.7" });
  assert.deepEqual(wire.parse(vector("refusal")), { kind: "refusal" });
});

test("the longest reports are read, which have TCP's round trip, a long name and an IPv6 address", () => {
  const padded = (status: number, size: number) => Uint8Array.from({ length: size }, (_, i) => vector("report_packet").with(27, status)[i] ?? 0);
  assert.deepEqual([padded(1, 190), padded(6, 423), padded(1, 192)].map((packet) => wire.parse(packet)?.kind), ["report", "report", undefined]);
});

test("probes are numbered from 1 to 32", () => {
  const read = [0, 1, 32, 33].map((number) => wire.parse(vector("probe").with(26, number)));
  assert.deepEqual(read, [undefined, { kind: "probe", number: 1, status: 0 }, { kind: "probe", number: 32, status: 0 }, undefined]);
});

test("a probe's status is read, and its answer has the stop bit in its place", () => {
  const enough = probe.with(26, 0x82);
  assert.deepEqual(wire.parse(enough), { kind: "probe", number: 2, status: 2 });
  const numbers = [false, true].map((stop) => wire.answer(probe.with(26, 0xc2), new Uint8Array(64), stop)[26]);
  assert.deepEqual(numbers, [0x02, 0x82]);
});

test("a packet of another version, kind, challenge or length is ignored", () => {
  const good = vector("probe");
  for (let length = 0; length < good.length; length++) assert.equal(wire.parse(good.slice(0, length)), undefined);
  for (let at = 0; at <= 26; at++) assert.equal(wire.parse(good.with(at, 0xff)), undefined, `byte ${at}`);
  assert.equal(wire.parse(new Uint8Array([...good, 0])), undefined);
  assert.equal(wire.parse(vector("report_packet").slice(0, 110)), undefined);
  assert.equal(wire.parse(vector("hello")), undefined);
});
