// Builds the explorer into one file, which is committed so that the archive compiles without Node.

import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

export const PAGE = new URL("dist/index.html", import.meta.url);

function bundle(entry: string): string {
  const absWorkingDir = fileURLToPath(new URL(".", import.meta.url));
  const { outputFiles } = buildSync({
    absWorkingDir,
    entryPoints: [entry],
    bundle: true,
    minify: true,
    write: false,
    target: "es2022",
    legalComments: "none",
  });
  return outputFiles.map(({ text }) => text).join("");
}

/** The licences of the libraries in the bundle, which ask to travel with it. */
function notices(): string {
  const notice = (name: string) =>
    `${name}\n${readFileSync(new URL(`../node_modules/${name}/LICENSE`, import.meta.url), "utf8")}`;
  return ["@noble/curves", "@noble/hashes", "@scure/base", "preact", "smol-toml"].map(notice).join("\n");
}

export function build(): string {
  const [script, style] = [bundle("src/main.tsx"), bundle("src/style.css")];
  const allow = (text: string) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
  const policy = `default-src 'none'; connect-src 'self'; img-src data:; script-src ${allow(script)}; style-src ${allow(style)}`;
  return `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<!-- Made by \`npm run build -w explorer\` from explorer/src. It includes:

${notices()}-->
<meta http-equiv="Content-Security-Policy" content="${policy}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Tallyline explorer</title>
<link rel="icon" href="data:,">
<style>${style}</style>
<body><noscript>The explorer needs JavaScript. The API is described at /openapi.json.</noscript>
<script>${script}</script>
`;
}

if (process.argv.includes("--write")) writeFileSync(PAGE, build());
