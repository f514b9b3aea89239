// How quick the SDK is, with the votes of 150 validators from scripted servers.
//
//   cargo run --release -p tallyline-wallet --example speed -- serve FOLDER DELAY_MS &
//   npx tsx sdk/typescript/bench/speed.ts FOLDER receipts | pay BILLS | open | fill-till TAKINGS | open-till

import { appendFileSync, readFileSync } from "node:fs";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setImmediate as nextTurn } from "node:timers/promises";
import { accountOf, encode, Network, Payment, SecretKey, Till, Wallet } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { JournalWriter } from "../src/journal/journal.js";
import { paymentId } from "../src/protocol/payment.js";
import { timeReceipts } from "./receipts.js";

/** How many bills are asked for at a time. */
const CALLERS = 1500;

const [folder, what, count] = process.argv.slice(2);
const read = (name: string) => readFileSync(`${folder}/${name}`, "utf8").trim();
const [network, key] = [Network.fromToml(read("network.toml")), new SecretKey(read("seed"))];
const open = async () =>
  Wallet.open({ network, key, bank: 0, journal: await FileJournal.open(`${folder}/journal`) });

const SHOP = accountOf(1, "9".repeat(64));
const openTill = async () =>
  Till.open({ network, account: SHOP, journal: await FileJournal.open(`${folder}/till`) });

async function receipts(): Promise<void> {
  const given = [read("network.toml"), read("receipts").split("\n")] as const;
  console.log(`Node: ${await timeReceipts(given[0], given[1])}`);
  const { inChromium } = await import("./chromium.js");
  console.log(
    `Chromium: ${await inChromium("receipts.ts", `bench.timeReceipts(...${JSON.stringify(given)})`)}`,
  );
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
  const showDelays = (when: string) => {
    const [p99, most] = [delays.percentile(99), delays.max].map((ns) => (ns / 1e6).toFixed(0));
    console.log(`${when}, the event loop waited ${p99} ms at p99, and ${most} at most`);
    delays.reset();
  };
  delays.enable();
  // Node loads `fetch` and compiles the SDK meanwhile.
  setTimeout(showDelays, 1000, "in the first second").unref();
  while (next < bills && callers.push(caller()) < CALLERS) if (callers.length % 100 === 0) await nextTurn();
  await Promise.all(callers);
  const seconds = (performance.now() - began) / 1000;
  console.log(`${bills} bills in ${seconds.toFixed(3)} s: ${(bills / seconds).toFixed(0)} a second`);
  showDelays("afterwards");
  await wallet.close();
}

/** Writes a till's journal, after `pay`. It leaves out the receipts, which opening never reads, and which would take 14 GB for a million. */
async function fillTill(takings: number): Promise<void> {
  const wallet = await open();
  const { payment } = await wallet.pay({ payee: SHOP, amount: 1n }).finally(() => wallet.close());
  const append = async (line: string) => appendFileSync(`${folder}/till`, `${line}\n`);
  const journal = { read: async () => [], append, close: async () => {} };
  const writer = new JournalWriter(journal, `a till of ${SHOP} on network ${network.id}`);
  for (let offset = 0n; offset < takings; offset++) {
    const terms = { ...payment.terms, offset };
    const encoded = Buffer.from(encode(Payment, { ...payment, terms })).toString("base64");
    await writer.write({ id: paymentId(network, terms), payment: encoded, proof: "", cursors: {} });
  }
  for (const { http } of network.archives) await writer.write({ queue: http, done: takings });
  await (await openTill()).close();
}

if (what === "receipts") await receipts();
else if (what === "pay") await pay(Number(count));
else if (what === "fill-till") await fillTill(Number(count));
// The first opening includes what Node loads once, such as `fetch`.
else
  for (const time of ["first", "again"]) {
    const [began, opened] = [performance.now(), await (what === "open-till" ? openTill() : open())];
    console.log(`opened ${time} in ${(performance.now() - began).toFixed(1)} ms`);
    await opened.close();
  }
