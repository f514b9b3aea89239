// Times what `bench/office.sh` leaves out, on a new devnet: the rest of the command line, the SDK, a bank's orders and the explorer.
// One employer pays so many people, and its inputs are of kinds that nothing was tuned for.
//
//   TALLYLINE_PROGRAM=target/release/tallyline npx tsx sdk/typescript/bench/interfaces.ts ROWS

import { equal } from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { promisify } from "node:util";
import { accountOf, SecretKey, Till } from "@tallyline/sdk";
import { launch } from "../../../explorer/test/browser.js";
import { Devnet, TALLYLINE } from "../test/devnet.js";

const [rows, devnet] = [Number(process.argv[2]), await Devnet.start()];
const { network, dir } = devnet;

async function timed<T>(what: string, work: () => Promise<T>): Promise<T> {
  const began = performance.now();
  const result = await work();
  console.log(`${((performance.now() - began) / 1000).toFixed(2).padStart(7)} s  ${what}`);
  return result;
}

const run = (line: string) =>
  timed(line.replace(/\S{64,}/g, "…"), async () => {
    const options = { cwd: dir, maxBuffer: 1 << 30 };
    const { stdout } = await promisify(execFile)(resolve(TALLYLINE), [...line.split(" "), "--json"], options);
    return JSON.parse(stdout.trim().split("\n").at(-1) ?? "");
  });

const people = Array.from({ length: rows }, () => accountOf(1, randomBytes(32).toString("hex")));
const reference = (at: number) => `Gehalt März – Müller & Söhne 東京 ${at}`;
const seed = /"([0-9a-f]{64})"/.exec(readFileSync(`${dir}/wallets/alice/key.toml`, "utf8"))?.[1] ?? "";
const employer = accountOf(0, new SecretKey(seed).publicKey);

async function bankOrders(what: string, order: (account: string) => object): Promise<void> {
  const body = people.map((it) => JSON.stringify(order(it))).join("\n");
  const headers = { authorization: `Bearer ${devnet.token(1)}`, "content-type": "application/x-ndjson" };
  const post = async () =>
    (await fetch(`${network.bank(1).http}/v1/orders`, { method: "POST", headers, body })).text();
  equal((await timed(`POST /v1/orders: ${what}`, post)).match(/"status":20\d/g)?.length, rows);
}

async function commandLine(): Promise<string> {
  const [alice, bob] = ["--dir . --from alice", "--dir . --name bob"];
  const { account } = await run(`wallet balance ${bob}`);
  const files = {
    "people.csv": people.map((it, at) => `${it},${1 + (at % 7)},${reference(at)}`),
    "equal.csv": people.map((_, at) => `${account},1,${reference(rows + at)}`),
  };
  for (const [name, lines] of Object.entries(files)) {
    writeFileSync(`${dir}/${name}`, `address,amount_minor,reference\n${lines.join("\n")}\n`);
    await run(`pay ${alice} --batch ${name} --report paid.xml`);
  }
  const { uri } = await run(`request ${bob} --amount 5 --reference tea`);
  const { id } = await run(`pay ${alice} --request ${uri} --receipt tea`);
  await run("verify --network network.toml tea");
  await run(`refund ${bob} --payment ${id}`);
  await run("wallet restore --dir . --name alice");
  await run("audit --network network.toml --csv all.csv --save-cut cut.json");
  await run("audit --network network.toml --since cut.json");
  for (const more of ["", "", " --check"])
    await run(`settle --network network.toml --statements books${more}`);
  return account;
}

async function sdk(shop: string): Promise<void> {
  const wallet = await devnet.wallet(new SecretKey(seed), { patienceMs: 600_000 });
  await timed("SDK: a new wallet's first payment", () =>
    wallet.pay({ payee: shop, amount: 1n, reference: "rent" }),
  );
  await timed("SDK: its balance", () => wallet.balance());
  await timed("SDK: its list of payments", async () => wallet.payments.length);
  const bill = (payee: string, at: number) =>
    wallet.pay({ payee, amount: 1n, reference: reference(2 * rows + at) });
  for (const what of ["a bill for each person", "the same again"])
    await timed(`SDK: ${what}`, () => Promise.all(people.map(bill)));
  const till = await Till.open({ network, account: shop, journal: await devnet.journal("till") });
  await timed("SDK: a new till's takings, which name no request", async () => {
    for (let at = 0; at < rows; at++) await till.next();
  });
  await till.close();
}

async function explorer(shop: string): Promise<void> {
  const browser = await launch();
  const searches = {
    "": "Confirmed",
    [employer]: "Paid",
    [shop]: "Received",
    [reference(0)]: "With this reference",
  };
  for (const [text, name] of Object.entries(searches)) {
    const page = await browser.newPage();
    await timed(`the explorer, until it shows "${name}"`, async () => {
      await page.goto(devnet.node("archive", 0).http);
      await page.getByLabel("Find payments").fill(text);
      await page.keyboard.press("Enter");
      const region = page.getByRole("region", { name, exact: true });
      await (text ? region.getByRole("link").first() : region).waitFor();
    });
  }
  await browser.close();
}

try {
  await bankOrders("opening accounts", (open) => ({ open }));
  await bankOrders("deposits", (deposit) => ({ deposit, name: "first", amount: "5" }));
  const shop = await commandLine();
  await sdk(shop);
  await explorer(shop);
} finally {
  await devnet.stop();
}
