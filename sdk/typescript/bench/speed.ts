// How quick the SDK is, with the votes of 150 validators from scripted servers.
//
//   cargo run --release -p tallyline-wallet --example speed -- serve FOLDER DELAY_MS &
//   npx tsx sdk/typescript/bench/speed.ts FOLDER receipts | pay BILLS | open

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setImmediate as nextTurn } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { accountOf, Network, SecretKey, Wallet } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { timeReceipts } from "./receipts.js";

/** How many bills are asked for at a time. */
const CALLERS = 1500;

const [folder, what, count] = process.argv.slice(2);
const read = (name: string) => readFileSync(`${folder}/${name}`, "utf8").trim();
const [network, key] = [Network.fromToml(read("network.toml")), new SecretKey(read("seed"))];
const open = async () =>
  Wallet.open({ network, key, bank: 0, journal: await FileJournal.open(`${folder}/journal`) });

async function receipts(): Promise<void> {
  const given = [read("network.toml"), read("receipts").split("\n")] as const;
  console.log(`Node: ${await timeReceipts(given[0], given[1])}`);
  const [{ build }, { launch }] = await Promise.all([
    import("esbuild"),
    import("../../../explorer/test/browser.js"),
  ]);
  const entryPoints = [fileURLToPath(new URL("receipts.ts", import.meta.url))];
  const { outputFiles } = await build({ entryPoints, bundle: true, write: false, globalName: "bench" });
  const server = createServer((_, response) =>
    response.writeHead(200, { "content-type": "text/html" }).end(),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await launch();
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  await page.addScriptTag({ content: outputFiles[0]?.text });
  console.log(`Chromium: ${await page.evaluate(`bench.timeReceipts(...${JSON.stringify(given)})`)}`);
  await browser.close();
  server.close();
}

async function pay(bills: number): Promise<void> {
  const payees = Array.from({ length: 20_000 }, (_, at) =>
    accountOf(1, (at + 2).toString(16).padStart(64, "9")),
  );
  const [wallet, month, delays] = [await open(), Date.now(), monitorEventLoopDelay({ resolution: 1 })];
  const [began, callers] = [performance.now(), [] as Promise<void>[]];
  let next = 0;
  const caller = async () => {
    for (let at = next++; at < bills; at = next++)
      await wallet.pay({
        payee: payees[at % payees.length] ?? "",
        amount: 1n,
        reference: `wage-${month}-${at}`,
      });
  };
  delays.enable();
  while (next < bills && callers.push(caller()) < CALLERS) if (callers.length % 100 === 0) await nextTurn();
  await Promise.all(callers);
  const [seconds, ms] = [(performance.now() - began) / 1000, (ns: number) => (ns / 1e6).toFixed(0)];
  console.log(`${bills} bills in ${seconds.toFixed(3)} s: ${(bills / seconds).toFixed(0)} a second`);
  console.log(`the event loop waited ${ms(delays.percentile(99))} ms at p99, and ${ms(delays.max)} at most`);
  await wallet.close();
}

if (what === "receipts") await receipts();
else if (what === "pay") await pay(Number(count));
else {
  const [began, wallet] = [performance.now(), await open()];
  console.log(`opened in ${(performance.now() - began).toFixed(1)} ms`);
  await wallet.close();
}
