// What a relaunched wallet asks beside its payment, on a closed network with delivery nodes.

import { deepEqual, equal, ok } from "node:assert/strict";
import { after, before, describe, type TestContext, test } from "node:test";
import {
  type Account,
  accountOf,
  call,
  decode,
  Payment,
  type SecretKey,
  type Wallet,
  type WalletOptions,
} from "@tallyline/sdk";
import { until } from "../src/client/time.js";
import { proofFile } from "../src/protocol/proof.js";
import { aDayLater, Devnet, eventually, inMemory, PATIENCE_MS } from "./devnet.js";
import { liar, says } from "./liar.js";

describe("a phone", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  let payee: Account;
  before(async () => {
    devnet = await Devnet.start("--private");
    payee = accountOf(0, (await devnet.customer(1n)).publicKey);
  });
  after(() => devnet.stop());

  /** A gateway that answers once it `isTime`, with votes that are in no log, and tells no delivery node. */
  const hidingGateway = (t: TestContext, isTime = () => true) =>
    liar(t, async (response, body) => {
      if (!body) return says(200, {})(response);
      await eventually("it is time to answer", isTime);
      const receipt = devnet.hiddenVotes(decode(Payment, Buffer.from(body, "latin1")), [0, 1, 2, 3, 4]);
      says(200, proofFile(devnet.network, { kind: "receipt", receipt }))(response);
    });

  /** Each launch does some work, closes, and gives the requests that went to its bank and to the archives. */
  function phone(t: TestContext, key: SecretKey, options: Partial<WalletOptions> = {}) {
    const [lines, fetched] = [[] as string[], t.mock.method(globalThis, "fetch").mock];
    const sentTo = (nodes: readonly { http?: string }[]) =>
      fetched.calls
        .map(({ arguments: [url] }) => String(url))
        .filter((url) => nodes.some(({ http }) => url.startsWith(`${http}/`)));
    const bankHasAnswered = async () => {
      await eventually("the bank is asked", () => sentTo([devnet.network.bank(0)]).length > 0);
      await Promise.allSettled(fetched.calls.map((it) => it.result));
    };
    return async (work: (wallet: Wallet, bankHasAnswered: () => Promise<void>) => Promise<unknown>) => {
      fetched.resetCalls();
      const wallet = await devnet.wallet(key, { ...options, journal: inMemory(lines) });
      await work(wallet, bankHasAnswered).finally(() => wallet.close());
      return { bank: sentTo([devnet.network.bank(0)]), archives: sentTo(devnet.network.archives) };
    };
  }
  let bills = 0;
  const paying = (amount: bigint) => (wallet: Wallet) =>
    wallet.pay({ payee, amount, reference: `bill-${bills++}` });

  test("asks nobody else for an ordinary payment, and hands in at its checkup what a gateway has hidden", async (t) => {
    const launch = phone(t, await devnet.customer(100_000n), { gateways: [await hidingGateway(t)] });
    await launch(paying(1n));
    // A busy machine can make a payment overdue.
    let spent = 1n;
    await eventually("a payment asks neither its bank nor an archive", async () => {
      spent++;
      return Object.values(await launch(paying(1n))).flat().length === 0;
    });
    await aDayLater(t, () =>
      launch(async (wallet) => {
        await wallet.connect();
        const path = `/v1/accounts/${payee}?fresh=false`;
        const books = () =>
          call<{ received: string }>(devnet.node("bank", 0).http, path, { token: devnet.token(0) });
        await eventually("the payee's bank has it all", async () => (await books()).received === `${spent}`);
      }),
    );
  });

  test("waits at its close for an archive that hangs if it has come to owe it a proof, and then once a day", async (t) => {
    const [key, lines, { fetch }] = [await devnet.customer(), [] as string[], globalThis];
    const hung = `${devnet.network.archives[0]?.http}/`;
    let asked = 0;
    t.mock.method(globalThis, "fetch", (url: string, init?: RequestInit) => {
      if (!url.startsWith(hung) || !/\/v1\/(receipts|payments\/\w{64}$)/.test(url)) return fetch(url, init);
      asked++;
      return until(new Promise(() => {}), init?.signal ?? undefined);
    });
    /** Whether closing begins a request to that archive. */
    const waits = async (work: (wallet: Wallet) => Promise<unknown>) => {
      const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
      await work(wallet);
      asked = 0;
      await wallet.close();
      return asked > 0;
    };
    const bill = { payee, amount: 1n, reference: "repeated" };
    const repeat = async (wallet: Wallet) => {
      await wallet.pay(bill);
      await wallet.pay(bill);
      await eventually("another archive has it", () => lines.some((it) => it.includes('"queue"')));
    };
    const offering = () => {
      asked = 0;
      return eventually("it is offered in the background", () => asked > 0);
    };
    await waits(repeat);
    equal(await waits(offering), false);
    // A busy machine can use up the time of a close before its request leaves.
    await eventually("a launch that repeats the bill waits", () => waits(repeat));
    await aDayLater(t, () => eventually("the next day's launch waits", () => waits(offering)));
  });

  /** A phone that has made five payments which no archive knows. `late` makes one more, whose gateway answers after so many look-ups. */
  async function latePhone(t: TestContext) {
    let [awaited, asked] = [0, {} as Record<string, number>];
    const gateway = await hidingGateway(t, () => (asked.lookup ?? 0) >= awaited);
    const { fetch } = globalThis;
    t.mock.method(globalThis, "fetch", (url: string, init?: RequestInit) => {
      if (!devnet.network.archives.some(({ http }) => url.startsWith(`${http}/`))) return fetch(url, init);
      const kind = new URL(url).pathname.split("/").findLast((it) => it.length < 20) ?? "";
      asked[kind] = (asked[kind] ?? 0) + 1;
      return fetch(url, init);
    });
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const late = async (lookUps: number) => {
      [awaited, asked] = [lookUps, {}];
      const wallet = await devnet.wallet(key, { gateways: [gateway], journal: inMemory(lines) });
      await paying(1n)(wallet).finally(() => wallet.close());
      return asked;
    };
    for (let paid = 0; paid < 5; paid++) await late(0);
    return late;
  }

  test("asks for no amendments because it looks up a late payment", async (t) => {
    const late = await latePhone(t);
    equal((await late(devnet.network.archives.length)).amendments, undefined);
  });

  test("asks for the time once while a payment waits for a few seconds", async (t) => {
    const [late, { length }] = [await latePhone(t), devnet.network.archives];
    // A busy machine can make it wait for longer.
    await eventually("each archive is asked once", async () => (await late(5 * length)).status === length);
  });

  test("fetches the next allowance beside a payment that leaves less than it takes", async (t) => {
    const key = await devnet.customer(10n);
    const launch = phone(t, key);
    await launch(paying(3n));
    await devnet.order("PUT", `${accountOf(0, key.publicKey)}/deposits/second`, { amount: "100" });
    deepEqual((await launch(paying(3n))).bank, []);
    const last = await launch(async (wallet, bankHasAnswered) => {
      await paying(3n)(wallet);
      await bankHasAnswered();
      await new Promise((resolve) => setTimeout(resolve, 2000));
    });
    equal(last.bank.length, 1);
    deepEqual((await launch(paying(30n))).bank, []);
  });

  test("that is new reads what its key has paid before it signs, and pays no bill twice", async () => {
    const [key, ids] = [await devnet.customer(), [] as string[]];
    const old = await devnet.wallet(key, { journal: inMemory() });
    for (let bill = 0; bill < 70; bill++)
      ids.push((await old.pay({ payee, amount: 1n, reference: `old-${bill}` })).id);
    const path = `/v1/accounts/${old.account}`;
    const books = () => call<{ paid: string }>(devnet.node("bank", 0).http, path, { token: devnet.token(0) });
    await eventually("its bank has counted them", async () => (await books()).paid === "70");
    const lines: string[] = [];
    const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
    const paid = await paying(5n)(wallet);
    deepEqual(
      wallet.payments.map(({ id, state }) => [id, state]),
      [...ids, paid.id].map((id) => [id, "confirmed"]),
    );
    ok(lines.length < 30, `it has saved ${lines.length} times`);
    await wallet.close();
    const relaunched = await devnet.wallet(key, { journal: inMemory(lines) });
    equal((await relaunched.pay({ payee, amount: 1n, reference: "old-33" })).id, ids[33]);
  });
});
