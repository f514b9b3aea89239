// How quickly a new till and a new phone read a history, and what one sale costs, on a running `tallyline devnet --dir FOLDER`.
//
//   npx tsx sdk/typescript/bench/catching-up.ts FOLDER sell SALES CUSTOMERS   makes the shop's history
//   npx tsx sdk/typescript/bench/catching-up.ts FOLDER till SALES             a new till reads so many of them
//   npx tsx sdk/typescript/bench/catching-up.ts FOLDER spend PAYMENTS         makes a customer's history, one bundle each
//   npx tsx sdk/typescript/bench/catching-up.ts FOLDER phone                  that customer's new phone pays

import { equal } from "node:assert/strict";
import { createHash, randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { accountOf, BankOperator, Network, SecretKey, Till, Wallet } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";

const [folder, what, count, customers] = process.argv.slice(2);
const read = (name: string) => readFileSync(`${folder}/${name}`, "utf8").trim();
const network = Network.fromToml(readFileSync(process.env.NETWORK_FILE ?? `${folder}/network.toml`, "utf8"));
const scratch = mkdtempSync(`${folder}/sdk-`);
const journal = () => FileJournal.open(`${scratch}/${randomUUID()}`);
/** A name of 64 hex digits is the key itself. */
const keyOf = (name: string) =>
  new SecretKey(name.length === 64 ? name : createHash("sha256").update(name).digest("hex"));
const bank = Number(process.env.BANK ?? 0);
const shop = process.env.SHOP ?? "shop";
const accountNamed = (name: string) => accountOf(bank, keyOf(name).publicKey);
const open = async (name: string) =>
  Wallet.open({ network, key: keyOf(name), bank, journal: await journal(), patienceMs: 600_000 });

async function fund(name: string): Promise<void> {
  const operator = new BankOperator(network, read(`keys/bank-${bank}.token`));
  await operator.openAccount(accountNamed(name));
  await operator.deposit(accountNamed(name), "first", 1_000_000_000n);
}

/** The milliseconds of CPU that the whole process has had, and its main thread. Only Linux tells the second. */
function cpuMs(): [number, number] {
  const { user, system } = process.cpuUsage();
  return [
    (user + system) / 1e3,
    Number.parseInt(readFileSync("/proc/thread-self/schedstat", "utf8"), 10) / 1e6,
  ];
}

/** Prints the time that `work` takes, and the CPU for each of so many things. */
async function timed(things: number, work: () => Promise<unknown>): Promise<void> {
  const [began, before] = [performance.now(), cpuMs()];
  await work();
  const ms = performance.now() - began;
  const [all, main] = cpuMs().map((after, at) => ((after - (before[at] ?? 0)) / things).toFixed(3));
  const rate = ((1000 * things) / ms).toFixed(0);
  console.log(
    `${what} ${things}: ${ms.toFixed(0)} ms, ${rate} a second; each ${all} ms of CPU, ${main} on the main thread`,
  );
}

async function withTill(work: (till: Till) => Promise<void>): Promise<void> {
  const wallet = await open(shop);
  const secrets = { requestSecret: await wallet.requestSecret(), warrant: wallet.warrant() };
  const till = await Till.open({ network, account: wallet.account, journal: await journal(), ...secrets });
  await work(till);
  await Promise.all([till.close(), wallet.close()]);
}

/** Nine requests in ten can be given up, as those of `wallet serve` can, which costs a new till more. */
async function sell(sales: number, customers: number): Promise<void> {
  const names = Array.from({ length: customers }, () => randomUUID());
  await Promise.all([shop, ...names].map(fund));
  const wallets = await Promise.all(names.map(open));
  let next = 0;
  const shopAt = async (till: Till, wallet: Wallet) => {
    for (let at = next++; at < sales; at = next++) {
      const [reference, expiresAt] = [randomUUID(), BigInt(Date.now() + 290_000) * 1000n - 1n];
      const isPlain = customers === 1 || at % 10 === 0;
      const { uri } = await till.request({ amount: 250n, reference, ...(!isPlain && { expiresAt }) });
      const outcome = isPlain ? till.outcome(reference) : undefined;
      await wallet.payRequest(uri);
      if (outcome) equal((await outcome).state, "paid");
    }
  };
  await withTill((till) => timed(sales, () => Promise.all(wallets.map((it) => shopAt(till, it)))));
  await Promise.all(wallets.map((it) => it.close()));
}

async function readSales(till: Till, sales: number): Promise<void> {
  const ids = new Set<string>();
  for (let at = 0; at < sales; at++) {
    const { id, disposition, returned, payment } = await till.next();
    const expected = payment.terms.reference.length > 40 ? "paid" : "unrequested";
    equal(`${disposition} ${returned} ${ids.add(id).size}`, `${expected} 0 ${at + 1}`);
  }
}

async function pay(payments: number): Promise<void> {
  let wallet: Wallet | undefined;
  await timed(payments, async () => {
    wallet = await open("customer");
    for (let at = 0; at < payments; at++)
      await wallet.pay({ payee: accountNamed("baker"), amount: 1n, reference: randomUUID() });
  });
  await wallet?.close();
}

if (what === "sell") await sell(Number(count), Number(customers));
if (what === "till") await withTill((till) => timed(Number(count), () => readSales(till, Number(count))));
if (what === "spend") await Promise.all(["customer", "baker"].map(fund)).then(() => pay(Number(count)));
if (what === "phone") await pay(1);
rmSync(scratch, { recursive: true });
