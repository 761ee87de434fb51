// Runs after tsc. It makes the worker one file, and a module of that file's text.
// A page then needs nothing but dist/browser, and a bundler has no worker to find.

import { readFile, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

const beside = (path) => fileURLToPath(new URL(path, import.meta.url));
const outfile = beside("dist/browser/worker.js");
await build({ entryPoints: [beside("src/browser/worker.ts")], outfile, format: "iife", bundle: true, minify: true, target: "es2023" });
await writeFile(beside("dist/browser/worker-text.js"), `export default ${JSON.stringify(await readFile(outfile, "utf8"))};\n`);
