// The lab's `--real-clients` must ask the nodes what real wallets and tills ask, or its figures describe nobody.
//
// Each kind of client makes one sale at a time, and the nodes' own counters say what that asked, route by route. On a busy machine a
// hedge, a timer or a time-out changes some sales' counts, but a difference in the rules changes them all. So sales are repeated
// until one of the lab's has exactly the counts of one of the command line's.

import { deepEqual, ok } from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";
import { Network, Till, Wallet } from "@tallyline/sdk";
import { Devnet, inMemory, PATIENCE_MS, TALLYLINE } from "./devnet.js";

/** How often all the nodes of a role were asked, by role and route. */
type Counts = Record<string, number>;

const MOST_SALES = 15;
/** As in the lab, a customer pays this long after the till has opened the request. */
const LEAD_MS = 1000;
/** How long the SDK's app stays open on its receipt. */
const LINGER_MS = 2000;
const NODES = { gateway: 2, archive: 3, bank: 2, delivery: 2 };
/** Nodes ask each other these all the time. A wallet's question about amendments shows in the gateways' connections instead. */
const BACKGROUND = /\/metrics|\/v1\/banks\/|\/v1\/parcels|\/v1\/amendments/;

let devnet: Devnet;
before(async () => {
  devnet = await Devnet.start("--private");
});
after(() => devnet?.stop());

const run = async (program: string, ...options: string[]) =>
  JSON.parse((await promisify(execFile)(program, [...options, "--json"])).stdout);

function add(counts: Counts, role: string, route: string, count: number): void {
  // The Rust wallet pays on a link, and the SDK over HTTP.
  const name = `${role} ${route === "a payment on a link" ? "POST /v1/payments" : route}`;
  if (!BACKGROUND.test(name)) counts[name] = (counts[name] ?? 0) + count;
  if (counts[name] === 0) delete counts[name];
}

/** What the nodes are asked while `sale` runs. */
async function during(sale: () => Promise<unknown>): Promise<Counts> {
  const counts: Counts = {};
  const read = async (sign: number) => {
    for (const [role, nodes] of Object.entries(NODES)) {
      for (let index = 0; index < nodes; index++) {
        const metrics = await (
          await fetch(`${devnet.node(role, index).http}/metrics`, { headers: { connection: "close" } })
        ).text();
        if (role === "gateway")
          for (const [, count] of metrics.matchAll(/^tallyline_(?:http|link)_connections_total (\d+)$/gm))
            add(counts, role, "connections", sign * Number(count));
        const counters =
          /^tallyline_(?:http_requests_total{method="(\w+)",route="(.+)"}|gateway_link_payments_total) (\d+)$/gm;
        for (const [, method, route, count] of metrics.matchAll(counters))
          add(counts, role, method ? `${method} ${route}` : "a payment on a link", sign * Number(count));
      }
    }
  };
  await read(-1);
  await sale();
  await read(1);
  // Those were for the second reading.
  add(counts, "gateway", "connections", -NODES.gateway);
  return counts;
}

async function saleInTheLab(): Promise<Counts> {
  const trace = join(devnet.dir, "sale.csv");
  writeFileSync(trace, "at_us,payer,payee,amount,kind\n0,1,2,250,pay\n");
  const options = [
    "--network",
    join(devnet.dir, "network.toml"),
    "--trace",
    trace,
    "--clients-dir",
    devnet.dir,
  ];
  const report = await run(
    `${TALLYLINE}-lab`,
    "load",
    "--real-clients",
    "--ahead-percent=0",
    "--patience-s=120",
    ...options,
  );
  deepEqual([report.requests_paid, report.new_allowances, report.requests_unpaid], [1, 0, 0]);
  const counts: Counts = {};
  for (const [role, nodes] of Object.entries(NODES))
    for (const [route, mean] of Object.entries<number>(report.routes_per_payment[role]))
      add(counts, role, route, Math.round(mean * nodes));
  add(counts, "gateway", "connections", Math.round(report.connections_per_payment.gateway * NODES.gateway));
  return counts;
}

/** A sale at `wallet serve`, paid by `pay`. The till runs only for that sale and one before it, so that no other count has its requests. */
async function saleOnTheCommandLine(label: string): Promise<Counts> {
  const serve = [
    "wallet",
    "serve",
    "--dir",
    devnet.dir,
    "--name",
    "bob",
    "--listen",
    "127.0.0.1:0",
    "--json",
  ];
  const till = spawn(TALLYLINE, serve, { stdio: ["ignore", "pipe", "inherit"] });
  try {
    const { url, token_file } = JSON.parse((await once(createInterface(till.stdout), "line"))[0]);
    const headers = {
      authorization: `Bearer ${readFileSync(token_file, "utf8").trim()}`,
      "content-type": "application/json",
    };
    const sell = async (name: string) => {
      const opened = await fetch(`${url}/v1/sales/${name}`, {
        method: "PUT",
        headers,
        body: '{"amount": "250"}',
      });
      const { uri } = (await opened.json()) as { uri: string };
      const outcome = fetch(`${url}/v1/sales/${name}?wait_s=120`, { headers });
      await sleep(LEAD_MS);
      await run(TALLYLINE, "pay", "--dir", devnet.dir, "--from", "alice", "--request", uri);
      deepEqual(((await (await outcome).json()) as { state: string }).state, "paid");
    };
    await sell(`before-${label}`);
    return await during(() => sell(label));
  } finally {
    till.kill();
    await once(till, "exit");
  }
}

/** The same with the SDK's till, and a wallet that is opened anew for each payment. */
async function saleWithTheSdk(): Promise<Counts> {
  const [key, shop] = [
    await devnet.customer(),
    await devnet.wallet(await devnet.customer(1n, 1), { bank: 1 }),
  ];
  const till = await Till.open({
    network: devnet.network,
    account: shop.account,
    journal: inMemory(),
    wallet: shop,
  });
  const saved: string[] = [];
  const sell = async (reference: string) => {
    const { uri } = await till.request({ amount: 250n, reference });
    const outcome = till.outcome(reference);
    await sleep(LEAD_MS);
    const network = Network.fromToml(readFileSync(join(devnet.dir, "network.toml"), "utf8"));
    const wallet = await Wallet.open({ network, key, bank: 0, journal: inMemory(saved) });
    await wallet.payRequest(uri);
    deepEqual((await outcome).state, "paid");
    await sleep(LINGER_MS);
    await wallet.close();
  };
  try {
    await sell("before");
    return await during(() => sell("sale"));
  } finally {
    await till.close();
    await shop.close();
  }
}

test("the lab's real clients ask what the command line asks, and the SDK asks no more", {
  timeout: 10 * PATIENCE_MS,
}, async (t) => {
  const seen: Record<"lab" | "commandLine" | "sdk", Counts[]> = { lab: [], commandLine: [], sdk: [] };
  const alike = () => seen.lab.filter((lab) => seen.commandLine.some((it) => isDeepStrictEqual(it, lab)));
  while (alike().length === 0) {
    ok(seen.lab.length < MOST_SALES, `the lab and the command line differ: ${JSON.stringify(seen, null, 1)}`);
    seen.lab.push(await saleInTheLab());
    seen.commandLine.push(await saleOnTheCommandLine(`sale-${seen.lab.length}`));
  }
  const lab = alike()[0] as Counts;
  ok(lab["gateway POST /v1/payments"], "the counters show no payment");

  deepEqual(lab["archive GET /v1/payments"], undefined, "a till searches for an ordinary sale");
  deepEqual(lab["archive GET /v1/payments/{id}"], undefined, "a wallet hands in an ordinary receipt");

  const isCovered = (sdk: Counts) =>
    Object.entries(sdk).every(([route, count]) => count <= (lab[route] ?? 0));
  while (!seen.sdk.some(isCovered)) {
    ok(seen.sdk.length < MOST_SALES, `the SDK asks more than the lab: ${JSON.stringify(seen, null, 1)}`);
    seen.sdk.push(await saleWithTheSdk());
  }
  t.diagnostic(JSON.stringify(seen));
});
