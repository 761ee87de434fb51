// Holds src/api.ts to api/openapi.yaml. Each schema is written as a type, and the compiler compares the two.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import ts from "typescript";
import { parse } from "yaml";

import { inRepository } from "./lab.js";

interface Schema {
  $ref?: string;
  type?: string;
  enum?: unknown[];
  oneOf?: Schema[];
  items?: Schema;
  required?: string[];
  properties?: Record<string, Schema>;
}

const { schemas } = (parse(readFileSync(inRepository("api/openapi.yaml"), "utf8")) as { components: { schemas: Record<string, Schema> } })
  .components;
const source = readFileSync(inRepository("sdk/typescript/src/api.ts"), "utf8");

/** Lists of words that may grow, so that the package takes any string. */
const open = ["Code", "Discard", "Reason"];

function typeOf({ $ref, type, enum: values, oneOf, items, required = [], properties }: Schema): string {
  if ($ref) {
    const name = $ref.slice($ref.lastIndexOf("/") + 1);
    return open.includes(name) ? "string" : typeOf(schemas[name] ?? {});
  }
  if (oneOf) return oneOf.map(typeOf).join(" | ");
  if (items) return `(${typeOf(items)})[]`;
  if (values && type === "string") return values.map((value) => JSON.stringify(value)).join(" | ");
  if (!properties) return type === "integer" ? "number" : (type ?? "never");
  return `{ ${Object.entries(properties).map(([name, member]) => `${name}${required.includes(name) ? "" : "?"}: ${typeOf(member)}`).join("; ")} }`;
}

/** Returns the compiler's complaints about types that are not their schemas'. */
function differences(types: string): string[] {
  // Finding is the part that a verdict shares with its claims.
  const names = Array.from(types.matchAll(/^export (?:interface|type) (\w+)/gm), ([, name = ""]) => name).filter((name) => name !== "Finding");
  // Optional members are spelt out, since a type that lacks one is assignable both ways.
  const checks = names.map(
    (name) => `export const to${name} = (v: Whole<${name}>): Whole<${typeOf({ $ref: name })}> => v;
      export const from${name} = (v: Whole<${typeOf({ $ref: name })}>): Whole<${name}> => v;`,
  );
  const file = inRepository("sdk/typescript/build/openapi.check.ts");
  writeFileSync(file, [types, "type Whole<T> = T extends object ? { [K in keyof T]-?: [Whole<T[K]>] } : T;", ...checks].join("\n"));
  const program = ts.createProgram([file], { strict: true, noEmit: true, types: [] });
  return ts.getPreEmitDiagnostics(program).map(({ messageText }) => ts.flattenDiagnosticMessageText(messageText, "\n"));
}

test("the types are those of the OpenAPI description", () => {
  assert.deepEqual(differences(source), []);
});

test("a member that is missing, optional or of another type is found", () => {
  for (const [was, now] of [
    ["min_km_inside?: number;", ""],
    ["anchored: boolean;", "anchored?: boolean;"],
    ["radius_km: number;", "radius_km: string;"],
  ] as const) {
    assert.notDeepEqual(differences(source.replace(was, now)), [], was);
  }
});
