import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo, Server } from "node:net";
import { basename } from "node:path";

import type { Ask, Challenge, Client, Verdict } from "@regioncheck/sdk";
import type * as browserModule from "@regioncheck/sdk/browser";
import { type Browser, type BrowserContext, chromium, firefox as gecko, type JSHandle, type Page } from "playwright-core";

import { denver, inRepository, region } from "./lab.js";

/** With this user agent, the prover stays on the page's thread. */
export const firefox = "Mozilla/5.0 Gecko/20100101 Firefox/153.0";

/** Starts the Chromium that $CHROMIUM names, or the one on PATH. */
export function launch(): Promise<Browser> {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    // The lab's verifiers are on loopback, with certificates from the cluster's own authority.
    args: ["--allow-insecure-localhost", "--disable-gpu", "--disable-quic"],
  });
}

/** Starts the stock Firefox that $FIREFOX names, or the one on PATH. Playwright 1.65 and later send a command that Firefox 153 lacks. */
export function launchFirefox(): Promise<Browser> {
  return gecko.launch({ channel: "moz-firefox", executablePath: process.env.FIREFOX ?? execFileSync("which", ["firefox"], { encoding: "utf8" }).trim() });
}

/** Listens on a free port of this machine, without keeping the process alive, and resolves to HOST:PORT. */
export async function listen(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Serves the prover's files to any origin, and an empty page whose query is its Content Security Policy. */
const serveProver = () =>
  createServer(({ url = "" }, response) => {
    response.setHeader("Access-Control-Allow-Origin", "*");
    if (url.includes("?")) response.setHeader("Content-Security-Policy", decodeURIComponent(url.slice(url.indexOf("?") + 1)));
    readFile(inRepository(`sdk/typescript/dist/browser/${basename(url)}`)).then(
      (script) => response.setHeader("Content-Type", "text/javascript").end(script),
      () => response.setHeader("Content-Type", "text/html").end(),
    );
  });
const site = await listen(serveProver());
export const cdn = await listen(serveProver());

interface Opening {
  /** The URL of the prover's module. */
  from?: string;
  policy?: string;
  /** What a page without type checks passes to the constructor. */
  options?: object;
}

/** A page with a prover. */
export class Tab {
  private constructor(
    readonly page: Page,
    readonly prover: JSHandle<browserModule.Prover>,
  ) {}

  static async open(profile: BrowserContext, { from = "/index.js", policy, options = {} }: Opening = {}): Promise<Tab> {
    const page = await profile.newPage();
    await page.goto(`http://${site}/${policy ? `?${encodeURIComponent(policy)}` : ""}`);
    const start = async ([url, given]: readonly [string, object]) =>
      Reflect.construct(((await import(url)) as typeof browserModule).Prover, [given]) as browserModule.Prover;
    return new Tab(page, await page.evaluateHandle(start, [from, options] as const));
  }

  /** Resolves to whether the key is new, or else to the error's code. */
  keyState(): Promise<string> {
    return this.prover.evaluate((prover) =>
      prover.key().then(
        ({ isNew }) => (isNew ? "new" : "kept"),
        (error: unknown) => (error as browserModule.ProverError).code,
      ),
    );
  }

  subjectKey(): Promise<string> {
    return this.prover.evaluate((prover) => prover.subjectKey());
  }

  measure(challenge: Challenge): Promise<string[]> {
    return this.prover.evaluate((prover, assignment) => prover.measure(assignment), challenge);
  }

  /** Makes a whole check of "ann", who claims to be in Denver. `alter` may change the challenge on its way. */
  async check(client: Client, ask?: Partial<Ask>, alter?: (challenge: Challenge) => unknown): Promise<Verdict> {
    const subject_key = await this.subjectKey();
    const challenge = await client.challenge({ region, subject: "ann", subject_key, hint: denver, ...ask });
    await alter?.(challenge);
    return client.submit({ token: challenge.token, reports: await this.measure(challenge), with_evidence: true });
  }
}
