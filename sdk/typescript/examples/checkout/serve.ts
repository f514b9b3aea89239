// Serves the shop's page and the phone's, on a network that `tallyline devnet --dir net` is running.
//
//   npx tsx examples/checkout/serve.ts net [PORT]
//
// The till and the wallet both run in the browser. This only stands in for their banks' back offices, whose tokens must
// never reach a page.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import { BankOperator, Network, parseAccount } from "@tallyline/sdk";
import { buildSync } from "esbuild";

const [devnet, port = "8080"] = process.argv.slice(2);
if (!devnet) throw new Error("usage: serve.ts DEVNET [PORT]");
const toml = readFileSync(`${devnet}/network.toml`, "utf8");
const operatorOf = (account: string) =>
  new BankOperator(
    Network.fromToml(toml),
    readFileSync(`${devnet}/keys/bank-${parseAccount(account).bank}.token`, "utf8"),
  );

const beside = (name: string) => fileURLToPath(new URL(name, import.meta.url));
const text = (name: string) => readFileSync(beside(name), "utf8");
const bundle = (name: string) =>
  buildSync({ entryPoints: [beside(name)], bundle: true, format: "esm", write: false }).outputFiles[0]?.text;
const files: Record<string, [type: string, body?: string]> = {
  "/": ["text/html", text("shop.html")],
  "/phone": ["text/html", text("phone.html")],
  "/style.css": ["text/css", text("style.css")],
  "/shop.js": ["text/javascript", bundle("shop.ts")],
  "/phone.js": ["text/javascript", bundle("phone.ts")],
  "/network.toml": ["text/plain", toml],
};

const server = createServer(async ({ method, url = "" }, response) => {
  const [, account] = url.match(/^\/accounts\/(\w+)$/) ?? [];
  try {
    if (account && method === "PUT") {
      const bank = operatorOf(account);
      await bank.openAccount(account);
      await bank.deposit(account, "welcome", 10_000n);
      return response.end();
    }
    const [type = "text/plain", body] = files[url.replace(/\?.*/, "")] ?? [];
    response.writeHead(body ? 200 : 404, { "content-type": `${type}; charset=utf-8` }).end(body);
  } catch (error) {
    response.writeHead(502).end(String(error));
  }
});
server.listen(Number(port), "127.0.0.1", () => {
  console.log(`open http://localhost:${(server.address() as AddressInfo).port}/`);
});
