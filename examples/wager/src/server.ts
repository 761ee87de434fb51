// Serves the page and the book on this machine. The settings are those that `regionlab demo --stay` prints.

import { readFileSync } from "node:fs";
import { BlockList, isIPv6 } from "node:net";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

import { serve } from "@hono/node-server";
import { getConnInfo } from "@hono/node-server/conninfo";
import { serveStatic } from "@hono/node-server/serve-static";
import { Client, Gate, ProblemError } from "@regioncheck/sdk";
import { type Context, Hono } from "hono";
import { bodyLimit } from "hono/body-limit";
import { prettifyError, ZodError } from "zod";

import { Book, glanceSchema, OtherDeviceError, proofSchema, RecheckError, slipSchema, visitSchema } from "./book.js";

const { values: flags } = parseArgs({
  options: {
    port: { type: "string", default: "8080" },
    lab: { type: "boolean" },
    // The demo's Colorado. `regioncheck region inspect FILE` prints a border's hash.
    border: { type: "string", default: "f6071603e517dc313dd87d3905dd6c428da0f9827795c00a56f9377e111bde3f" },
    // What homes and phones can prove. `regioncheck audit compare` suggests a book's own.
    "near-km": { type: "string", default: "2500" },
    "mobile-km": { type: "string", default: "5000" },
    // A carrier's addresses, such as 172.56.0.0/16. A real book has a database of addresses.
    mobile: { type: "string", multiple: true, default: [] },
    "max-tcp-gap-ms": { type: "string" },
  },
});
const { REGIONCHECK_URL: urls, REGIONCHECK_API_KEY: apiKey, REGIONCHECK_CA: caFile } = process.env;
if (!urls || !apiKey) {
  console.error("Set REGIONCHECK_URL, REGIONCHECK_API_KEY and REGIONCHECK_CA, as `regionlab demo --stay` prints them.");
  process.exit(2);
}
const client = new Client({ urls: urls.split(","), apiKey, ca: caFile ? readFileSync(caFile, "utf8") : undefined });
const gate = new Gate({ keys: () => client.keys(), lab: flags.lab });
const familyOf = (address: string) => (isIPv6(address) ? "ipv6" : "ipv4");
const carriers = new BlockList();
for (const [address = "", bits] of flags.mobile.map((prefix) => prefix.split("/"))) carriers.addSubnet(address, Number(bits), familyOf(address));
const book = new Book(client, gate, {
  regionHash: flags.border,
  nearKm: Number(flags["mobile-km"]),
  networkOf: (address) => (carriers.check(address, familyOf(address)) ? "mobile" : "cable"),
  nearKmOn: { cable: Number(flags["near-km"]) },
  maxTcpGapMs: Number(flags["max-tcp-gap-ms"] ?? (flags.lab ? 10_000 : 8)), // The lab's relay is itself a proxy.
});

/** Behind a load balancer, use the address that it reports. */
const addressOf = (c: Context) => getConnInfo(c).remote.address ?? "";

const beside = (path: string, base = import.meta.url) => fileURLToPath(new URL(path, base));
const proverFolder = beside(".", import.meta.resolve("@regioncheck/sdk/browser"));

const app = new Hono()
  .use(bodyLimit({ maxSize: 8192, onError: (c) => c.json({ error: "a request has at most 8,192 bytes" }, 413) }))
  .post("/prepare", async (c) => c.json(await book.prepare(glanceSchema.parse(await c.req.json()))))
  .post("/open", async (c) => c.json(await book.open(visitSchema.parse(await c.req.json()), addressOf(c))))
  .post("/prove", async (c) => c.json(await book.prove(proofSchema.parse(await c.req.json()))))
  .post("/bet", async (c) => c.json(await book.bet(slipSchema.parse(await c.req.json()), addressOf(c))))
  .get("/", serveStatic({ path: beside("../index.html") }))
  .get("/page.js", serveStatic({ path: beside("page.js") }))
  .get("/prover/*", serveStatic({ root: proverFolder, rewriteRequestPath: (path) => path.slice("/prover".length) }))
  .onError((error, c) => {
    if (error instanceof ZodError) return c.json({ error: prettifyError(error) }, 400);
    if (error instanceof SyntaxError) return c.json({ error: "the request is not JSON" }, 400);
    if (error instanceof OtherDeviceError) return c.json({ error: error.message }, 403);
    if (error instanceof RecheckError) return c.json({ error: error.message }, 428);
    if (error instanceof ProblemError && error.retryAfterMs !== undefined) {
      const seconds = String(Math.max(1, Math.ceil(error.retryAfterMs / 1000)));
      return c.json({ error: `the location check is busy: try again in ${seconds} s` }, 503, { "Retry-After": seconds });
    }
    if (error instanceof ProblemError && error.status === 400) return c.json({ error: error.message }, 400);
    console.error(String(error));
    return c.json({ error: `the location check failed: ${error.message}` }, 502);
  });

serve({ fetch: app.fetch, hostname: "127.0.0.1", port: Number(flags.port) }, ({ port }) => {
  console.log(`The sportsbook is at http://127.0.0.1:${port}/`);
});
