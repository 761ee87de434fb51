// This is main.go for the Node client.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

import { Client } from "@regioncheck/sdk";

const { BALANCER, BALANCER_CA, TENANT_KEY, SUBJECT_KEY } = process.env;
const client = new Client({ urls: [BALANCER], apiKey: TENANT_KEY, ca: readFileSync(BALANCER_CA, "utf8") });

const ticks = setInterval(async () => {
  const began = performance.now();
  const result = await client
    .challenge({ region: "US-CO", subject: randomUUID(), subject_key: SUBJECT_KEY })
    .then(({ token }) => client.submit({ token, reports: [] }))
    .then(() => "verdict", String);
  console.log(Math.round(performance.now() - began), result);
}, 50);
process.stdin.resume().on("end", () => clearInterval(ticks));
