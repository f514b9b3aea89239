// What a till says agrees with the shop's money, whatever other tills, keys and clocks there are.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, describe, type TestContext, test } from "node:test";
import { BankOperator, call, Network, parseRequest, SecretKey, Till, type TillOptions } from "@tallyline/sdk";
import { JournalWriter } from "../src/journal/journal.js";
import { payBackOf } from "../src/protocol/payback.js";
import { oldReferenceOf } from "../src/protocol/request.js";
import { Roles } from "../src/till/roles.js";
import { Devnet, eventually, inMemory, PATIENCE_MS, saleOf, TALLYLINE } from "./devnet.js";
import { liar, says } from "./liar.js";

const NOWHERE = "http://127.0.0.1:1";
const TEA = { amount: 100n, reference: "tea" };

describe("a shop's tills", { timeout: 10 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  before(async () => {
    devnet = await Devnet.start();
  });
  after(() => devnet.stop());

  const customer = async () => devnet.wallet(await devnet.customer());
  const patiently = () => ({ signal: AbortSignal.timeout(PATIENCE_MS) });
  async function open(t: TestContext, options: Partial<TillOptions> & Pick<TillOptions, "account">) {
    const till = await Till.open({ network: devnet.network, journal: inMemory(), ...options });
    t.after(() => till.close());
    return till;
  }
  async function shop() {
    const wallet = await customer();
    return { wallet, terminal: { account: wallet.account, requestSecret: await wallet.requestSecret() } };
  }
  /** Has a new customer pay, and hand the till the receipt. */
  async function pay(till: Till, uri: string) {
    const paid = await (await customer()).payRequest(uri);
    return till.accept(paid.proof);
  }
  /** Moves the clock for the rest of the test. */
  function clock(t: TestContext) {
    const [now, shift] = [Date.now, { ms: 0 }];
    t.mock.method(Date, "now", () => now() + shift.ms);
    return shift;
  }
  /** Three archives that list nothing, with a page's other fields as told. */
  const archivesThatSay = (t: TestContext, more: () => object) =>
    Promise.all(
      [0, 1, 2].map(() =>
        liar(t, (response) => {
          const now = Date.now() * 1000;
          says(200, { now, payments: [], next: null, caught_up_to: now, fresh: true, ...more() })(response);
        }),
      ),
    );
  const returnedOf = async (till: Till) => {
    const outcome = await till.outcome("tea", patiently());
    ok(outcome.state === "paid");
    return outcome.returned;
  };

  test("a second payment is no duplicate while the shop has it, and becomes the sale if the first is refunded", async (t) => {
    const { wallet, terminal } = await shop();
    const till = await open(t, terminal);
    const { uri } = await till.request(TEA);
    const [first, second] = [await pay(till, uri), await pay(till, uri)];
    equal((await till.next()).disposition, "paid");
    // A caller that keeps giving up and coming again does not start the wait again.
    let said: string | undefined;
    await eventually("it is reported", async () => {
      said = (await till.next({ signal: AbortSignal.timeout(4000) }).catch(() => undefined))?.disposition;
      return said;
    });
    equal(said, "doubtful");
    await devnet.archived((await wallet.refund(first)).id);
    await eventually("the second is the sale", async () => saleOf(await till.outcome("tea")) === second.id);
  });

  test("a second payment that is heard first undoes no refund", async (t) => {
    const { wallet, terminal } = await shop();
    const [lane, lines] = [await open(t, terminal), [] as string[]];
    const { uri } = await lane.request(TEA);
    const sale = await pay(lane, uri);
    await wallet.refund(sale, { amount: 40n, number: 1 });
    const till = await open(t, { ...terminal, wallet, archives: [NOWHERE], journal: inMemory(lines) });
    const second = await pay(till, uri);
    await eventually("it has passed that", () => lines.some((it) => it.includes('"pay-backs","done":1')));
    await till.accept(sale.proof);
    await eventually("it owes nothing", () => lines.some((it) => it.includes('"pay-backs","done":2')));
    deepEqual(
      [sale, second].map(({ id }) => wallet.payBacksOf(id).map(({ payment }) => payment.terms.amount)),
      [[40n], [100n]],
    );
  });

  test("a request that a later code paid stays paid, in a journal from before such a code stopped counting", async (t) => {
    const [{ terminal }, lines] = [await shop(), [] as string[]];
    const first = await open(t, { ...terminal, journal: inMemory(lines) });
    await first.request({ ...TEA, expiresInMs: 0 });
    await pay(first, (await (await open(t, terminal)).request(TEA)).uri);
    await first.close();
    const entries = await new JournalWriter<object>(inMemory(lines.splice(0))).read();
    const writer = new JournalWriter<object>(inMemory(lines));
    for (const entry of entries) if (!("secret" in entry)) await writer.write(entry);
    for (const _ of "ab") {
      const till = await open(t, { ...terminal, journal: inMemory(lines) });
      equal((await till.outcome("tea", patiently())).state, "paid");
      await till.close();
    }
  });

  for (const hasSecrets of [true, false]) {
    test(`a new key loses no sale${hasSecrets ? "" : " of a journal that has no secrets"}`, async (t) => {
      const [{ wallet, terminal }, key] = [await shop(), SecretKey.generate()];
      const [{ account }, lines] = [wallet, [] as string[]];
      const first = await open(t, { account, wallet, journal: inMemory(lines) });
      const tea = await first.request(TEA);
      const cake = await (hasSecrets ? await open(t, terminal) : first).request({
        ...TEA,
        reference: "cake",
      });
      const { id } = await pay(first, tea.uri);
      await first.close().then(() => wallet.close());
      const entries = await new JournalWriter<object>(inMemory(lines.splice(0))).read();
      const writer = new JournalWriter<object>(inMemory(lines));
      for (const entry of entries) if (hasSecrets || !("secret" in entry)) await writer.write(entry);

      await devnet.order("PUT", `${account}/frozen`);
      await devnet.order("PUT", `${account}/signer`, { key: key.publicKey });
      await devnet.order("DELETE", `${account}/frozen`);
      const rekeyed = await devnet.wallet(key, { account });
      const till = await open(t, { account, wallet: rekeyed, journal: inMemory(lines) });
      equal((await till.next()).disposition, "paid");
      deepEqual(await till.request({ ...TEA, expiresAt: tea.expiresAt }), tea);
      equal(saleOf(await till.outcome("tea")), id);
      await pay(till, cake.uri);
      equal((await till.next()).disposition, "paid");
      const duplicate = await pay(till, cake.uri);
      await eventually("the second has gone back", () => rekeyed.payBacksOf(duplicate.id).length === 1);
    });
  }

  /** A till whose request of format 1 has run out, one that lacks it, and a way to pay it late. */
  async function lapsed(t: TestContext, hasWallet = false) {
    const [{ wallet, terminal }, lines] = [await shop(), [] as string[]];
    const reference = oldReferenceOf(terminal.requestSecret, TEA.amount, "tea");
    await new JournalWriter<object>(inMemory(lines)).write({
      request: { reference, amount: "100", expiresAt: 1 },
    });
    const own = await open(t, { ...terminal, ...(hasWallet && { wallet }), journal: inMemory(lines) });
    const payLate = async () => {
      const { proof } = await (await customer()).pay({ payee: terminal.account, amount: 100n, reference });
      await devnet.archived((await own.accept(proof)).id);
    };
    const elsewhere = async () => {
      const other = await open(t, terminal);
      await other.request({ ...TEA, expiresInMs: 1 });
      return (await other.outcome("tea", patiently())).state;
    };
    return { own, payLate, elsewhere, here: async () => (await own.outcome("tea", patiently())).state };
  }

  test("a late payment for an open request of format 1 is the sale at every till", async (t) => {
    const { payLate, here, elsewhere } = await lapsed(t);
    await payLate();
    deepEqual([await here(), await elsewhere()], ["paid", "paid"]);
  });

  test("a request of format 1 that has expired is paid at no other till", async (t) => {
    const { payLate, here, elsewhere } = await lapsed(t, true);
    equal(await here(), "expired");
    await payLate();
    equal(await elsewhere(), "expired");
  });

  test("a till with no wallet does not call one expired, so a late payment is the sale at every till", async (t) => {
    const { own, payLate, here, elsewhere } = await lapsed(t);
    await rejects(own.outcome("tea", { signal: AbortSignal.timeout(5000) }), { name: "TimeoutError" });
    equal(own.holdup("tea")?.for, "wallet");
    await payLate();
    deepEqual([await here(), await elsewhere()], ["paid", "paid"]);
  });

  test("a request stays expired at a till that has lost its disk, though another's payment was on its way", async (t) => {
    const [{ terminal }, payer] = [await shop(), await customer()];
    const { uri } = await (await open(t, terminal)).request(TEA);
    const id = await payer.prepare(parseRequest(devnet.network, uri));
    const order = { ...TEA, expiresAt: BigInt(Date.now() + 1) * 1000n };
    for (const _ of "ab") {
      const till = await open(t, terminal);
      await till.request(order);
      equal((await till.outcome("tea", patiently())).state, "expired");
      await devnet.archived((await payer.fate(id)).id);
    }
  });

  test("another code's payment pays a request by its deadline, and the sale in any case", async (t) => {
    const { terminal } = await shop();
    const till = await open(t, terminal);
    const { id, timestamp, payment } = await pay(till, (await (await open(t, terminal)).request(TEA)).uri);
    const outcomeAt = async (expiresAt: bigint) =>
      till.outcome((await till.request({ ...TEA, expiresAt, expiresInMs: 600_000 })).reference, patiently());
    const { deadline } = payment.terms;
    const [after, before] = [timestamp + 999_000n, deadline - 1000n].map((it) => it - (it % 1000n)) as [
      bigint,
      bigint,
    ];
    equal(saleOf(await outcomeAt(deadline)), id);
    deepEqual(await outcomeAt(before), { state: "open", expiresAt: before, isSalePaid: true });
    await eventually("its time is up", () => BigInt(Date.now()) * 1000n > after);
    deepEqual(await outcomeAt(after), { state: "expired", expiresAt: after, isSalePaid: true });
  });

  test("a request that a later code had paid in time stays paid, in a journal that has the time", async (t) => {
    const [{ terminal }, lines] = [await shop(), [] as string[]];
    const first = await open(t, { ...terminal, journal: inMemory(lines) });
    await first.request({ ...TEA, expiresInMs: 100_000 });
    const { timestamp } = await pay(first, (await (await open(t, terminal)).request(TEA)).uri);
    await first.close();
    const entries = await new JournalWriter<object>(inMemory(lines.splice(0))).read();
    const writer = new JournalWriter<object>(inMemory(lines));
    for (const it of entries) await writer.write("proof" in it ? { ...it, cameAt: Number(timestamp) } : it);
    equal((await (await open(t, { ...terminal, journal: inMemory(lines) })).outcome("tea")).state, "paid");
  });

  test("an expired request's till learns of a payment for a code that could have been given up", async (t) => {
    const { terminal } = await shop();
    const [lane, server] = [await open(t, terminal), await open(t, terminal)];
    await lane.request({ ...TEA, expiresInMs: 1 });
    equal((await lane.outcome("tea", patiently())).state, "expired");
    const { uri } = await server.request({ ...TEA, expiresAt: BigInt(Date.now() + 200_000) * 1000n + 999n });
    await devnet.archived((await pay(lane, uri)).id);
    await eventually("the sale is paid", async () => {
      const outcome = await lane.outcome("tea", patiently());
      ok(outcome.state === "expired" && outcome.isSalePaid !== undefined, "it says that the sale is unpaid");
      return outcome.isSalePaid;
    });
  });

  test("a sale lists its payments, and a refund by its label finds the one that stays", async (t) => {
    const [{ wallet, terminal }, lines] = [await shop(), [] as string[]];
    const lane = await open(t, { ...terminal, journal: inMemory(lines) });
    const request = await lane.request(TEA);
    const [backup, first, second] = [[...lines], await pay(lane, request.uri), await pay(lane, request.uri)];
    const outcome = await lane.outcome("tea", patiently());
    deepEqual(outcome.state === "paid" && outcome.payments.map(({ id }) => id), [first.id, second.id]);
    // Another till heard of them in the other order.
    await devnet.archived((await wallet.refund(first, { number: 0, isTurnedDown: true })).id);
    await eventually("the second stays", async () => saleOf(await lane.outcome("tea")) === second.id);
    await rejects(lane.refund("tea"), { code: "no_wallet" });

    const office = await open(t, { account: terminal.account, wallet, journal: inMemory([...lines]) });
    const refund = () => office.refund("tea", { number: 1, amount: 30n });
    await eventually("it is refunded", () => refund().catch(() => false));
    await eventually("it is refunded once", () => refund().catch(() => false));
    deepEqual(
      wallet.payBacksOf(second.id).map(({ payment }) => payment.terms.amount),
      [30n],
    );

    const restored = await open(t, { ...terminal, archives: [NOWHERE], journal: inMemory(backup) });
    await restored.accept(first.proof);
    deepEqual(await restored.outcome("tea"), {
      state: "paid",
      payments: [{ id: first.id, returned: null }],
      returned: null,
    });
  });

  test("a till that is opened again does not say that a sale is unpaid before it has asked", async (t) => {
    const [{ terminal }, lines] = [await shop(), [] as string[]];
    const first = await open(t, { ...terminal, journal: inMemory(lines) });
    const { expiresAt } = await first.request({ ...TEA, expiresInMs: 1 });
    equal((await first.outcome("tea", patiently())).state, "expired");
    await first.close();
    const other = await open(t, terminal);
    await devnet.archived((await pay(other, (await other.request(TEA)).uri)).id);
    const outcomeAt = async (options: object) =>
      (await open(t, { ...terminal, ...options, journal: inMemory([...lines]) })).outcome("tea");
    deepEqual(await outcomeAt({ archives: [NOWHERE] }), { state: "expired", expiresAt, isSalePaid: null });
    ok("isSalePaid" in (await outcomeAt({})));
  });

  /** A shop that has had a payment of this amount for its order, and has then lost its key and its secret. */
  async function bereft(t: TestContext, amount = TEA.amount) {
    const [{ terminal }, key] = [await shop(), SecretKey.generate()];
    const [{ account }, lost] = [terminal, await open(t, terminal)];
    const paid = await (await customer()).pay({ ...(await lost.request(TEA)), amount });
    await devnet.archived(paid.id);
    await devnet.order("PUT", `${account}/frozen`);
    await devnet.order("PUT", `${account}/signer`, { key: key.publicKey });
    await devnet.order("DELETE", `${account}/frozen`);
    return { account, wallet: await devnet.wallet(key, { account }), paid };
  }

  for (const amount of [100n, 60n])
    test(`a label that had ${amount} under a lost secret opens only once the merchant has refunded that`, async (t) => {
      const { account, wallet, paid } = await bereft(t, amount);
      const till = await open(t, { account, wallet });
      equal((await till.next()).disposition, "doubtful");
      await rejects(till.request(TEA), { code: "doubtful_payment", members: { id: paid.id } });
      await till.request({ ...TEA, reference: "cake" });
      await wallet.refund(paid);
      await till.request(TEA);
    });

  test("a till that has yet to hear of a lost secret's sale does not sell it again, though its bank is down", async (t) => {
    const [{ account, wallet }, real] = [await bereft(t), fetch];
    let isBankUp = true;
    t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) =>
      /\/receipts/.test(url) || (!isBankUp && url.endsWith(account))
        ? Promise.reject(new Error("down"))
        : real(url, init),
    );
    const till = await open(t, { account, wallet });
    await till.request({ ...TEA, reference: "cake" });
    isBankUp = false;
    await rejects(till.request(TEA), { code: "doubtful_payment" });
  });

  test("a till that may lack a secret, and reaches no archive, opens no label", async (t) => {
    const { account, wallet } = await bereft(t);
    const till = await open(t, { account, wallet, archives: [NOWHERE] });
    await rejects(till.request(TEA), { code: "no_archive", retry: true });
    const terminal = { account, requestSecret: await wallet.requestSecret(), warrant: wallet.warrant() };
    t.mock.method(globalThis, "fetch", () => Promise.reject(new Error("the bank is down too")));
    await rejects((await open(t, terminal)).request(TEA), { code: "no_archive" });
  });

  test("a made-up nonce blocks no label of an account that has had one key", async (t) => {
    const { terminal } = await shop();
    const till = await open(t, terminal);
    await pay(
      till,
      (await (await open(t, { ...terminal, requestSecret: "07".repeat(32) })).request(TEA)).uri,
    );
    await till.request(TEA);
  });

  for (const [kind, amount] of [
    ["an unwanted payment", 99n],
    ["a duplicate", 100n],
  ] as const)
    test(`${kind} above the daily limit goes back in parts`, async (t) => {
      const { wallet } = await shop();
      const { account } = wallet;
      // A limit that is raised gives room as midnight does.
      const allow = (amount: string) => devnet.order("PUT", `${account}/daily-limit`, { amount });
      await allow("40");
      const till = await open(t, { account, wallet });
      const request = await till.request(TEA);
      const sale = await pay(till, request.uri);
      const { id } = await (await customer()).pay({ ...request, amount });
      const parts = () => wallet.payBacksOf(id).map(({ payment }) => payment.terms);
      const sum = () => parts().reduce((sum, { amount }) => sum + amount, 0n);
      for (const [limit, back] of [
        [40n, 20n],
        [80n, 40n],
        [200n, amount],
      ] as const) {
        await allow(String(limit));
        await eventually("a part has gone back", () => sum() >= back);
      }
      const numbers = parts().map((terms) => payBackOf(terms)?.number);
      deepEqual([parts()[0]?.amount, numbers[0], numbers[1], sum()], [20n, 0, 1, amount]);
      equal((await till.next()).disposition, "paid");
      equal((await till.next()).disposition, amount === TEA.amount ? "duplicate" : "wrong_amount");
      deepEqual(wallet.payBacksOf(sale.id), []);
    });

  test("a made-up nonce does not displace the payment of a sale", async (t) => {
    const { account, wallet } = await bereft(t);
    const till = await open(t, { account, wallet });
    const request = await till.request({ ...TEA, reference: "cake" });
    const sale = await pay(till, request.uri);
    const reference = request.reference.slice(0, -20) + "a".repeat(20);
    const madeUp = await (await customer()).pay({ ...request, reference });
    const said = new Map<string, string>();
    while (!said.has(madeUp.id)) await till.next().then((it) => said.set(it.id, it.disposition));
    deepEqual([said.get(sale.id), said.get(madeUp.id)], ["paid", "doubtful"]);
    deepEqual(wallet.payBacksOf(sale.id), []);
    ok(JSON.stringify(await till.outcome("cake", patiently())).includes(sale.id));
  });

  test("one customer's wrong payments do not delay another's pay-back", async (t) => {
    const [{ wallet, terminal }, lines, clumsy] = [await shop(), [] as string[], await customer()];
    const lane = await open(t, { ...terminal, journal: inMemory(lines) });
    const wrong = async (reference: string) => ({
      ...(await lane.request({ ...TEA, reference })),
      amount: 1n,
    });
    await Promise.all(
      Array.from({ length: 40 }, async (_, at) =>
        lane.accept((await clumsy.pay(await wrong(`tea ${at}`))).proof),
      ),
    );
    const other = await lane.accept((await (await customer()).pay(await wrong("cake"))).proof);
    await lane.close();
    await eventually("all is credited", async () => (await wallet.balance()) === 1041n);
    await open(t, { ...terminal, wallet, journal: inMemory(lines) });
    await eventually("it has gone back", () => wallet.payBacksOf(other.id).length === 1);
    ok(wallet.payments.findIndex(({ payment }) => payment.terms.payee === other.payment.terms.payer) < 20);
  });

  test("a closed shop opens no new sale, and still shows its old ones", async (t) => {
    const [{ terminal }, lines] = [await shop(), [] as string[]];
    const first = await open(t, { ...terminal, journal: inMemory(lines) });
    const tea = await first.request(TEA);
    await first.close();
    await devnet.order("DELETE", terminal.account);
    const till = await open(t, { ...terminal, journal: inMemory(lines) });
    let label = 0;
    await eventually("it refuses", () =>
      till.request({ ...TEA, reference: String(label++) }).then(
        () => false,
        ({ code }) => code === "account_closed",
      ),
    );
    deepEqual(await till.request(TEA), tea);
    await rejects(till.request({ ...TEA, expiresAt: tea.expiresAt - 1n }), { code: "account_closed" });
    await till.close();
    const real = fetch;
    t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) =>
      url.includes(`${terminal.account}?`) ? Promise.reject(new Error("the bank is down")) : real(url, init),
    );
    const again = await open(t, { ...terminal, journal: inMemory(lines) });
    await rejects(again.request({ ...TEA, reference: "cake" }), { code: "account_closed" });
  });

  test("a till that learns a secret late pays back what it had passed over", async (t) => {
    const [wallet, lines, requestSecret] = [await customer(), [] as string[], "07".repeat(32)];
    const own = { account: wallet.account, wallet };
    const first = await open(t, { ...own, journal: inMemory(lines) });
    const { uri } = await (await open(t, { account: wallet.account, requestSecret })).request(TEA);
    const [, second] = [await pay(first, uri), await pay(first, uri)];
    await eventually("it has passed them", () => lines.some((it) => it.includes('"pay-backs","done":2')));
    await first.close();
    const till = await open(t, { ...own, requestSecret, journal: inMemory(lines) });
    equal((await till.next()).disposition, "paid");
    await eventually("the second has gone back", () => wallet.payBacksOf(second.id).length === 1);
  });

  test("a till whose disk is full says so with a code of its own", async (t) => {
    const [{ terminal }, journal] = [await shop(), inMemory()];
    const cause = Object.assign(new Error("no space"), { code: "ENOSPC" });
    const till = await open(t, { ...terminal, journal });
    t.mock.method(journal, "append", () => Promise.reject(cause));
    await rejects(till.request(TEA), { code: "not_saved", cause });
    await rejects(till.next(patiently()), { code: "not_saved", cause });
  });

  test("a payment for a request of an unknown secret is doubtful", async (t) => {
    const { terminal } = await shop();
    const { uri } = await (await open(t, { ...terminal, requestSecret: "07".repeat(32) })).request(TEA);
    const till = await open(t, terminal);
    await pay(till, uri);
    equal((await till.next()).disposition, "doubtful");
  });

  test("a merchant's refund cannot have the number that turns a sale down", async (t) => {
    const { wallet, terminal } = await shop();
    const till = await open(t, terminal);
    const paid = await pay(till, (await till.request(TEA)).uri);
    await rejects(wallet.refund(paid, { number: 0 }), { code: "malformed" });
    equal(wallet.payBacksOf(paid.id).length, 0);
  });

  test("an outcome says that nothing has gone back only on the word of archives that can know", async (t) => {
    let more: object = { horizon: Date.now() * 1000 + 1e10 };
    const till = await open(t, {
      ...(await shop()).terminal,
      archives: await archivesThatSay(t, () => more),
    });
    const { timestamp } = await pay(till, (await till.request(TEA)).uri);
    // However slow this machine is, the payment has only just been made.
    t.mock.method(Date, "now", () => Number(timestamp / 1000n) + 1);
    equal(await returnedOf(till), null);
    more = { caught_up_to: Number(timestamp) - 3e6, fresh: false };
    equal(await returnedOf(till), null);
    more = { fresh: false };
    equal(await returnedOf(till), null);
    // How far a fresh list reaches goes by the validators' clocks.
    more = { caught_up_to: Number(timestamp) - 3e6 };
    await eventually("it knows", async () => (await returnedOf(till)) === 0n);
  });

  test("an ordinary sale asks nothing, and a later outcome finds a refund", async (t) => {
    const [{ wallet, terminal }, payer, real] = [await shop(), await customer(), fetch];
    const till = await open(t, terminal);
    let searches = 0;
    t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => {
      searches += Number(/\/v1\/(payments\?(label|reference|pays_back)|status)/.test(url));
      return real(url, init);
    });
    // The till asks until it has caught up, and on a busy machine a payment may take too long to pass for new.
    let sale = { label: "", paid: undefined as Awaited<ReturnType<typeof payer.payRequest>> | undefined };
    await eventually("a sale asks nothing", async () => {
      const label = `${sale.label}x`;
      searches = 0;
      const { uri } = await till.request({ amount: 1n, reference: label });
      const [outcome, paid] = await Promise.all([till.outcome(label, patiently()), payer.payRequest(uri)]);
      sale = { label, paid };
      ok(outcome.state === "paid" && saleOf(outcome) === paid.id);
      return searches === 0 && outcome.returned === 0n;
    });
    ok(sale.paid);
    await wallet.refund(sale.paid);
    const later = await till.outcome(sale.label, patiently());
    ok(later.state === "paid" && later.returned !== 0n);
  });

  test("an outcome asks about a payment that it hears late, or by a slow clock", async (t) => {
    const [archives, shift] = [await archivesThatSay(t, () => ({ fresh: false })), clock(t)];
    for (const ms of [5000, -60_000]) {
      const till = await open(t, { ...(await shop()).terminal, archives });
      t.mock.getter(Roles.prototype, "isAbreast", () => true);
      const [{ uri }, payer] = [await till.request(TEA), await customer()];
      shift.ms = Math.min(ms, 0);
      const returned = returnedOf(till);
      shift.ms = 0;
      const { proof } = await payer.payRequest(uri);
      shift.ms = ms;
      await till.accept(proof);
      equal(await returned, null);
      shift.ms = 0;
    }
  });

  test("a till that has caught up asks about a label that was paid under format 1", async (t) => {
    const { terminal } = await shop();
    const reference = oldReferenceOf(terminal.requestSecret, TEA.amount, "tea");
    await devnet.archived((await (await customer()).pay({ ...TEA, payee: terminal.account, reference })).id);
    const till = await open(t, terminal);
    await till.next(patiently());
    t.mock.getter(Roles.prototype, "isAbreast", () => true);
    await till.request({ ...TEA, expiresInMs: 1 });
    equal((await till.outcome("tea", patiently())).state, "paid");
  });

  test("a new till asks about no sale of its backlog but the one that was refunded", async (t) => {
    const [{ wallet, terminal }, payer, real] = [await shop(), await customer(), fetch];
    const bill = (at: number) => ({ payee: wallet.account, amount: 2n, reference: `tea-${at}` });
    const sales = await Promise.all(Array.from({ length: 60 }, (_, at) => payer.pay(bill(at))));
    const refund = await wallet.refund(sales[0] as (typeof sales)[0], { amount: 1n });
    for (const { id } of [...sales, refund]) await devnet.archived(id);
    const asked = new Set<string | undefined>();
    t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => {
      asked.add(url.match(/pays_back=(\w+)/)?.[1]);
      return real(url, init);
    });
    // On a busy machine a survey may take too long, and the till then asks about each taking.
    await eventually("one survey answers", async () => {
      const till = await open(t, terminal);
      for (const { proof } of sales) await till.accept(proof);
      asked.clear();
      for (let left = 50; left > 0; left--) {
        const { id, returned } = await till.next(patiently());
        ok(returned === null || returned === (id === sales[0]?.id ? 1n : 0n));
      }
      return [...asked].every((id) => id === undefined || id === sales[0]?.id);
    });
  });

  test("gives no figure for a part that has gone back, on lists that are not fresh", async (t) => {
    const { wallet, terminal } = await shop();
    const archives = await archivesThatSay(t, () => ({ fresh: false }));
    const till = await open(t, { ...terminal, wallet, archives });
    await wallet.refund(await pay(till, (await till.request(TEA)).uri), { number: 1, amount: 1n });
    const returned = await returnedOf(till);
    equal(returned, null);
  });

  test("a taking does not pass for new by a clock that the archives have shown to be slow", async (t) => {
    const archives = await archivesThatSay(t, () => ({ now: Date.now() * 1000 + 3.6e9, fresh: false }));
    const till = await open(t, { ...(await shop()).terminal, archives });
    const { timestamp } = await pay(till, (await till.request(TEA)).uri);
    t.mock.method(Date, "now", () => Number(timestamp / 1000n) + 1);
    for (const _ of "ab") await till.outcome("tea");
    equal((await till.next()).returned, null);
  });

  test("a request whose history most archives have lost is unknown, until its receipt comes", async (t) => {
    const archives = await archivesThatSay(t, () => ({ state: "open", waits_for: "history" }));
    const till = await open(t, { ...(await shop()).terminal, archives });
    const { proof } = await (await customer()).payRequest((await till.request(TEA)).uri);
    clock(t).ms = 400_000;
    equal((await till.outcome("tea", patiently())).state, "unknown");
    await till.accept(proof);
    equal((await till.outcome("tea")).state, "paid");
  });

  test("a sale that `wallet serve` has given up is so at a terminal, and any other is paid", async (t) => {
    const place = ["--dir", devnet.dir, "--name", "bob"];
    execFileSync(TALLYLINE, ["wallet", "terminal", ...place, "--out", `${devnet.dir}/lane`], {
      stdio: "pipe",
    });
    const file = readFileSync(`${devnet.dir}/lane/terminal.toml`, "utf8");
    const [account = "", requestSecret] = ["account", "request_secret"].map(
      (name) => file.match(`${name} = "(\\w+)"`)?.[1],
    );
    const server = spawn(TALLYLINE, ["wallet", "serve", ...place, "--listen", "127.0.0.1:0", "--json"], {
      stdio: ["ignore", "pipe", "ignore"],
    });
    t.after(() => server.kill() && once(server, "exit"));
    const { url } = JSON.parse(String(await once(server.stdout, "data")));
    const token = readFileSync(`${devnet.dir}/wallets/bob/api-token`, "utf8").trim();
    const ask = (method: string, label: string, body?: object) =>
      call<{ uri: string; state: string }>(url, `/v1/sales/${label}`, {
        method: method as "PUT",
        token,
        body,
      });
    const sell = async (label: string) => (await ask("PUT", label, { amount: 100, expires_in_s: 300 })).uri;
    const [tea, cake] = [await sell("tea"), await sell("cake")];
    await eventually(
      "it is given up",
      async () =>
        (await ask("DELETE", parseRequest(devnet.network, tea).reference).catch(() => {}))?.state ===
        "given_up",
    );

    const lines: string[] = [];
    const cutOff = await open(t, { account, requestSecret, archives: [NOWHERE], journal: inMemory(lines) });
    for (const uri of [tea, cake]) await pay(cutOff, uri);
    await rejects(cutOff.next({ signal: AbortSignal.timeout(500) }), { name: "TimeoutError" });
    for (const [reference, uri] of Object.entries({ tea, cake }))
      await cutOff.request({
        ...TEA,
        reference,
        expiresAt: parseRequest(devnet.network, uri).expiresAt,
        expiresInMs: 1000 * Number(parseRequest(devnet.network, uri).reference.split(".").at(-2)),
      });
    equal(cutOff.holdup("cake")?.for, "archives");
    await cutOff.close();
    const till = await open(t, { account, requestSecret, journal: inMemory(lines) });
    deepEqual([(await till.next()).disposition, (await till.next()).disposition], ["given_up", "paid"]);
    await till.close();
    const again = await open(t, { account, requestSecret, archives: [NOWHERE], journal: inMemory(lines) });
    deepEqual(
      [(await again.outcome("tea")).state, (await again.outcome("cake")).state],
      ["given_up", "paid"],
    );
  });

  test("a request that could be given up, and is not, expires", async (t) => {
    const till = await open(t, (await shop()).terminal);
    await till.request({ ...TEA, expiresAt: BigInt(Date.now()) * 1000n - 1n });
    equal((await till.outcome("tea", patiently())).state, "expired");
  });

  for (const [name, ms] of [
    ["slow", -200_000],
    ["fast", 25_000],
  ] as const) {
    test(`a till whose clock is ${name} reports its sale with no archive, and what has gone back with them`, async (t) => {
      const [{ terminal }, payer, shift] = [await shop(), await customer(), clock(t)];
      shift.ms = ms;
      const [cutOff, till] = [await open(t, { ...terminal, archives: [NOWHERE] }), await open(t, terminal)];
      const { uri, expiresAt } = await cutOff.request({ ...TEA, expiresInMs: 900_000 });
      shift.ms = 0;
      const { proof } = await payer.payRequest(uri);
      shift.ms = ms;
      await cutOff.accept(proof);
      equal((await cutOff.next(patiently())).disposition, "paid");
      await till.request({ ...TEA, expiresInMs: 900_000, expiresAt });
      await eventually("it knows", async () => (await returnedOf(till)) === 0n);
    });
  }

  test("a phone whose clock is fast pays within the lifetime of a request that has yet to begin", async (t) => {
    const [till, phone, shift] = [await open(t, (await shop()).terminal), await customer(), clock(t)];
    shift.ms = 25_000;
    const { uri } = await till.request(TEA);
    shift.ms = 3_600_000;
    await phone.payRequest(uri);
    shift.ms = 0;
    equal((await till.next()).disposition, "paid");
  });

  test("a till whose index is damaged says so to whoever waits, and has the sale once it is opened again", async (t) => {
    const [{ terminal }, payer] = [await shop(), await customer()];
    const reopen = async () => open(t, { ...terminal, journal: await devnet.journal("damaged") });
    const first = await reopen();
    await first.accept((await payer.pay({ payee: terminal.account, amount: 1n })).proof);
    // These fill the journal, so that it gets an index.
    await Promise.all(
      Array.from({ length: 150 }, async (_, number) =>
        first.accept(
          (await payer.pay({ payee: terminal.account, amount: 1n, reference: `tip-${number}` })).proof,
        ),
      ),
    );
    await eventually("the archives have them all", async () => {
      await first.forwarded();
      return readFileSync(`${devnet.dir}/damaged.journal`, "utf8").split('"done":151').length > 3;
    });
    await first.close();
    const path = `${devnet.dir}/damaged.journal.index/rows`;
    const rows = readFileSync(path);
    rows.write("T", rows.lastIndexOf("takings 150"));
    writeFileSync(path, rows);

    const till = await reopen();
    const { uri } = await till.request(TEA);
    await Promise.all([
      rejects(till.outcome("tea", patiently()), { code: "damaged_index" }),
      payer.payRequest(uri),
    ]);
    await rejects(till.request({ ...TEA, reference: "cake" }), { code: "damaged_index" });
    await till.close();
    equal((await (await reopen()).outcome("tea")).state, "paid");
  });

  test("an operator repeats an order while its bank restarts", async (t) => {
    const [{ account }, { http = "" }] = [await customer(), devnet.network.bank(0)];
    const answers = [undefined, undefined, await call(http, `/v1/accounts/${account}`)];
    const restarting = await liar(t, (response) => {
      const answer = answers.shift();
      return answer ? says(200, answer)(response) : response.destroy();
    });
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8").replace(`"${http}"`, `"${restarting}"`);
    equal(
      (await new BankOperator(Network.fromToml(file), "token").deposit(account, "first", 1000n)).limit,
      1000n,
    );
  });
});

test("the README ships only a sale of which it is known that nothing has gone back", () => {
  const condition = readFileSync(new URL("../README.md", import.meta.url), "utf8").match(
    /^if \((.*)\) ship\(\);/m,
  )?.[1];
  const ships = new Function("outcome", `return ${condition}`);
  deepEqual(
    [0n, 1n, null].map((returned) => ships({ state: "paid", returned })),
    [true, false, false],
  );
});
