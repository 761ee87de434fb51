// A real cluster for tests, started as a user would: `regionlab demo --stay`, and `regionlab relay` for each position.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

import { Client, type ClientConfig, type Point } from "@regioncheck/sdk";

/** Denver is deep inside the region, and Cheyenne 15 km outside it. */
export const denver = { lat: 39.7392, lon: -104.9903 };
export const cheyenne = { lat: 41.14, lon: -104.8202 };
export const region = "US-CO";
export const tenant = "northline";

/** On a map slowed this much, a millisecond of a busy machine's delay costs 3 km and not 100. */
const testSlow = 30;

const children: ChildProcess[] = [];
// A test file that fails while it sets up runs no hooks.
process.once("uncaughtExceptionMonitor", () => children.forEach((child) => child.kill()));

export type Env = Record<string, string>;

export function inRepository(path: string): string {
  return fileURLToPath(new URL(`../../../${path}`, import.meta.url));
}

/** A way to the cluster that puts provers at a position. */
export interface Place {
  env: Env;
  config: ClientConfig;
  client: Client;
}

export class Lab {
  readonly #stops: (() => Promise<unknown>)[] = [];
  #env: Env = {};
  adminKey = "";

  private constructor(readonly slow: number) {}

  static async start(slow = testSlow): Promise<Lab> {
    const lab = new Lab(slow);
    const printed = await lab.#regionlab(["demo", "--stay"], /regioncheck status/);
    const [tenantPart = "", operatorPart = ""] = printed.split("as its operator does");
    lab.#env = exported(tenantPart);
    lab.adminKey = exported(operatorPart).REGIONCHECK_API_KEY ?? "";
    return lab;
  }

  async at({ lat, lon }: Point, map = "fibre"): Promise<Place> {
    return this.#place({ ...this.#env, ...exported(await this.#regionlab(["relay", "--at", `${lat},${lon}`, "--map", map], /^export/)) });
  }

  /** The way to the coordinators with no relay. */
  direct(): Place {
    return this.#place(this.#env);
  }

  #place(env: Env): Place {
    const { REGIONCHECK_URL: urls = "", REGIONCHECK_CA: caFile = "", REGIONCHECK_API_KEY: apiKey = "" } = env;
    const config = { urls: urls.split(","), apiKey, ca: readFileSync(caFile, "utf8") };
    return { env, config, client: new Client(config) };
  }

  /** Starts a program that runs until `stop`, and resolves to its output up to the line that says it is ready. */
  run(program: string, args: string[], env: Env, ready: RegExp): Promise<string> {
    const child = spawn(program, args, { env: { ...process.env, ...env }, stdio: ["ignore", "pipe", "inherit"] });
    const closed = once(child, "close");
    children.push(child);
    this.#stops.push(() => {
      child.kill();
      return Promise.allSettled([closed]);
    });
    let output = "";
    return new Promise((resolve, reject) => {
      createInterface(child.stdout).on("line", (line) => {
        output += line + "\n";
        if (ready.test(line)) resolve(output);
      });
      closed.then(() => reject(new Error(`${program} ended early:\n${output}`)), reject);
    });
  }

  async stop(): Promise<void> {
    for (const stop of this.#stops.reverse()) await stop();
  }

  #regionlab(args: string[], ready: RegExp): Promise<string> {
    return this.run(inRepository("bin/regionlab"), [...args, "--slow", String(this.slow)], this.#env, ready);
  }
}

function exported(output: string): Env {
  const settings = output.matchAll(/(REGIONCHECK_\w+)=(?:'([^']*)'|(\S+))/g);
  return Object.fromEntries(Array.from(settings, ([, name = "", quoted, bare = ""]) => [name, quoted ?? bare]));
}
