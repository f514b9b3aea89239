import { deepEqual, equal, match, notEqual, rejects } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { after, before, describe, type TestContext, test } from "node:test";
import {
  accountOf,
  BankOperator,
  call,
  Network,
  type PaymentRequest,
  payBackOf,
  qrCode,
  SecretKey,
  Till,
  type TillOptions,
  type Wallet,
} from "@tallyline/sdk";
import { treasuryOf } from "../src/protocol/account.js";
import { Devnet, eventually, inMemory, PATIENCE_MS, saleOf, TALLYLINE } from "./devnet.js";
import { EMPTY, liar, says } from "./liar.js";
import { network as otherNetwork } from "./vectors.js";

const NOWHERE = "http://127.0.0.1:1";
const hasExpired = ({ expiresAt }: PaymentRequest) => BigInt(Date.now()) * 1000n >= expiresAt;
const untilExpiry = (request: PaymentRequest) => eventually("it has expired", () => hasExpired(request));
/**
 * Runs `begin`, which opens a request with the life that it is given, and returns once that has expired. All of `begin` has then
 * happened before the expiry, on any machine: if it has not, it starts again with twice the life.
 */
async function beforeTheExpiry<T extends { request: PaymentRequest }>(
  begin: (expiresInMs: number) => Promise<T>,
) {
  for (let lifeMs = 7000; ; lifeMs *= 2) {
    const begun = await begin(lifeMs).catch((error) =>
      error.code === "expired" ? undefined : Promise.reject(error),
    );
    if (begun && !hasExpired(begun.request)) return untilExpiry(begun.request).then(() => begun);
  }
}
const paidBy = (id: string, returned = 0n) => ({ state: "paid", payments: [{ id, returned }], returned });
const expired = ({ expiresAt }: PaymentRequest) => ({ state: "expired", expiresAt });
/** The request as a bill, which a wallet pays even after its expiry. */
const billOf = (request: PaymentRequest) => ({ ...request, expiresAt: undefined });

describe("a checkout on a real network", { timeout: 15 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  before(async () => {
    devnet = await Devnet.start();
  });
  after(() => devnet.stop());

  const customer = async () => devnet.wallet(await devnet.customer());
  const has = (wallet: Wallet, amount: bigint) =>
    eventually(`it has ${amount}`, async () => (await wallet.balance()) === amount);
  const archived = (id: string) => devnet.archived(id);
  /** All but one of the archives. */
  const most = () => [devnet.node("archive", 0).http, devnet.node("archive", 1).http, NOWHERE];

  /** A wallet from a backup may also sweep its line. */
  const toOthers = ({ payments, account }: Wallet) =>
    payments.filter(({ state, payment }) => state !== "dead" && payment.terms.payee !== account);
  const paidBack = (wallet: Wallet) =>
    toOthers(wallet).map(({ payment }) => payBackOf(payment.terms)?.original);
  const withBankAt = (url: string) =>
    Network.fromToml(
      readFileSync(`${devnet.dir}/network.toml`, "utf8").replace(
        `"${devnet.network.bank(0).http}"`,
        `"${url}"`,
      ),
    );

  /** A merchant with 1000 of its own, so that paying back too much would not fail for lack of money. */
  async function merchant(t: TestContext, { isSilent = false } = {}) {
    const key = await devnet.customer();
    const files = [key.publicKey, `${key.publicKey}-till`].map((name) => `${devnet.dir}/${name}.journal`);
    const open = async (options: Partial<TillOptions> = {}) => {
      const own = await devnet.journal(key.publicKey);
      // As after a snapshot of the whole disk, nothing tells this journal from a copy.
      const wallet = await devnet.wallet(key, {
        journal: isSilent ? Object.assign(own, { identity: undefined }) : own,
      });
      const till = await Till.open({
        network: devnet.network,
        account: wallet.account,
        journal: await devnet.journal(`${key.publicKey}-till`),
        wallet,
        ...options,
      });
      const close = () => till.close().then(() => wallet.close());
      t.after(close);
      return { till, wallet, close };
    };
    const backUp = () => {
      for (const file of files) copyFileSync(file, `${file}.old`);
    };
    const restore = (inPlace: boolean) => {
      for (const file of files) {
        if (inPlace) writeFileSync(file, readFileSync(`${file}.old`));
        else renameSync(`${file}.old`, file);
      }
    };
    /** Resolves once the till owes nothing more for so many payments. */
    const hasSeenTo = (count: number) =>
      eventually("the till has seen to them", () =>
        readFileSync(files[1] ?? "", "utf8").includes(`"pay-backs","done":${count}`),
      );
    return { open, backUp, restore, hasSeenTo };
  }

  /** A sale whose request is open in a backup, and has since expired. */
  async function soldAfterABackup(t: TestContext, kind: Parameters<typeof merchant>[1] = {}) {
    const sale = await beforeTheExpiry(async (expiresInMs) => {
      const [shop, payer] = await Promise.all([merchant(t, kind), customer()]);
      const first = await shop.open();
      const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs });
      shop.backUp();
      const { id } = await payer.pay(billOf(request));
      return { shop, first, request, id, outcome: await first.till.outcome("tea") };
    });
    deepEqual(sale.outcome, paidBy(sale.id));
    return sale;
  }

  test("is paid once, and pays back what is wrong or comes twice", async (t) => {
    const [{ till, wallet }, wrong, right, second] = await Promise.all([
      (await merchant(t)).open(),
      customer(),
      customer(),
      customer(),
    ]);
    const order = { amount: 250n, reference: crypto.randomUUID() };
    const request = await till.request(order);
    deepEqual(await till.request(order), request);
    await rejects(till.request({ ...order, amount: 1n }), { code: "reference_taken" });
    match(qrCode(request.uri), /^<svg/);

    const mistake = await wrong.pay({ ...request, amount: 249n });
    equal((await till.next()).disposition, "wrong_amount");
    const { id } = await right.payRequest(request.uri);
    deepEqual(await till.outcome(order.reference), paidBy(id));
    await second.payRequest(request.uri);
    deepEqual([(await till.next()).disposition, (await till.next()).disposition], ["paid", "duplicate"]);
    await Promise.all([has(wrong, 1000n), has(second, 1000n), has(right, 750n), has(wallet, 1250n)]);
    deepEqual(payBackOf(toOthers(wallet)[0]?.payment.terms ?? mistake.payment.terms), {
      original: mistake.id,
      number: 0,
    });
    await rejects(wallet.refund(mistake.id), { code: "too_much" });
  });

  test("the command line pays the SDK's request", async (t) => {
    const { till } = await (await merchant(t)).open();
    const { uri } = await till.request({ amount: 7n, reference: "tea & cake" });
    execFileSync(TALLYLINE, ["pay", "--dir", devnet.dir, "--from", "alice", "--request", uri]);
    equal((await till.outcome("tea & cake")).state, "paid");
  });

  test("expires for good, and pays back once what comes late", async (t) => {
    const [shop, payer, tardy] = await Promise.all([merchant(t), customer(), customer()]);
    const first = await shop.open();
    const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 0 });
    await first.close();
    const { id } = await payer.pay(billOf(request));
    await rejects(tardy.payRequest(request.uri), { code: "expired" });
    equal((await payer.payRequest(request.uri)).id, id);

    shop.backUp();
    const second = await shop.open();
    deepEqual(
      [await second.till.outcome("tea"), (await second.till.next()).disposition],
      [expired(request), "late"],
    );
    await has(payer, 1000n);
    await archived(toOthers(second.wallet)[0]?.id ?? "");
    await second.close();

    shop.restore(false);
    const { till, wallet } = await shop.open();
    deepEqual([await till.outcome("tea"), (await till.next()).disposition], [expired(request), "late"]);
    await shop.hasSeenTo(1);
    deepEqual([await wallet.balance(), toOthers(wallet).map(({ state }) => state)], [1000n, ["confirmed"]]);
  });

  for (const inPlace of [false, true]) {
    test(`stays paid when a backup is put back ${inPlace ? "in place" : "as new files"} after the expiry`, async (t) => {
      const [{ shop, first, request, id }, second] = await Promise.all([soldAfterABackup(t), customer()]);
      const cake = await first.till.request({ amount: 1n, reference: "cake" });
      await second.pay(billOf(request));
      await has(second, 1000n);
      await archived(toOthers(first.wallet)[0]?.id ?? "");
      await first.close();

      shop.restore(inPlace);
      const { till, wallet } = await shop.open();
      deepEqual(await till.outcome("tea"), paidBy(id));
      deepEqual(await till.request({ amount: 1n, reference: "cake", expiresAt: cake.expiresAt }), cake);
      await shop.hasSeenTo(2);
      deepEqual([await wallet.balance(), toOthers(wallet).map(({ state }) => state)], [1100n, ["confirmed"]]);
    });
  }

  test("gives no balance that lacks what it has cancelled, however late the bank gives that back", async (t) => {
    const [key, { account: payee }] = await Promise.all([devnet.customer(), customer()]);
    const ask = () => call(devnet.network.bank(0).http ?? "", `/v1/accounts/${accountOf(0, key.publicKey)}`);
    let stale: unknown = await ask();
    const lagging = await liar(t, async (response) =>
      says(200, stale ?? (await ask().catch(() => ({}))))(response),
    );
    const wallet = await devnet.wallet(key, { network: withBankAt(lagging) });
    await wallet.pay({ payee, amount: 10n });
    await wallet.cancel(await wallet.prepare({ payee, amount: 900n }));
    equal(await wallet.balance(), 990n);
    stale = undefined;
    await wallet.reclaim();
    equal(await wallet.balance(), 990n);
  });

  test("terminals with no key share an account, and each says paid on the payer's own receipt", async (t) => {
    const [shop, payer] = await Promise.all([customer(), customer()]);
    const options = {
      network: withBankAt(NOWHERE),
      account: shop.account,
      requestSecret: await shop.requestSecret(),
    };
    await shop.close();
    const sales = Array.from({ length: 12 }, async (_, index) => {
      const isOffline = index % 2 === 1;
      const till = await Till.open({
        ...options,
        journal: inMemory(),
        archives: isOffline ? [NOWHERE] : undefined,
      });
      t.after(() => till.close());
      const { id, proof } = await payer.payRequest(
        (await till.request({ amount: 5n, reference: `order-${index}` })).uri,
      );
      if (isOffline) await till.accept(proof);
      equal(saleOf(await till.outcome(` order-${index}\r\n`)), id);
    });
    await Promise.all(sales);
    const path = `/v1/accounts/${shop.account}/payments?direction=outgoing`;
    deepEqual((await call<{ payments: [] }>(devnet.node("archive", 0).http, path)).payments, []);
    await rejects((await devnet.wallet(SecretKey.generate())).requestSecret(), { code: "unknown_account" });
  });

  test("takes the right amount from whoever paid a wrong one, once that has gone back", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    const request = await first.till.request({ amount: 100n, reference: "tea" });
    await first.close();
    await payer.pay({ ...request, amount: 10n });
    await rejects(payer.payRequest(request.uri), { code: "reference_taken" });
    const { till, wallet } = await shop.open();
    await has(payer, 1000n);
    await archived(toOthers(wallet)[0]?.id ?? "");
    const { id } = await payer.payRequest(request.uri);
    deepEqual(
      [await till.outcome("tea"), (await payer.payRequest(request.uri)).id, await payer.balance()],
      [paidBy(id), id, 900n],
    );
  });

  test("shows what has gone back, though it has lost its disk and has no key", async (t) => {
    const [{ till, wallet }, wrong, right, second] = await Promise.all([
      (await merchant(t)).open(),
      customer(),
      customer(),
      customer(),
    ]);
    const request = await till.request({ amount: 100n, reference: "tea" });
    await archived((await wrong.pay({ ...request, amount: 7n })).id);
    const sale = await right.payRequest(request.uri);
    await Promise.all([till.outcome("tea"), archived(sale.id)]);
    await second.payRequest(request.uri);
    await wallet.refund(sale, { amount: 30n });
    await Promise.all([has(wrong, 1000n), has(second, 1000n)]);
    for (const { id } of toOthers(wallet)) await archived(id);

    const requestSecret = await wallet.requestSecret();
    const restored = await Till.open({
      network: devnet.network,
      account: wallet.account,
      requestSecret,
      journal: inMemory(),
    });
    t.after(() => restored.close());
    const takings = [await restored.next(), await restored.next(), await restored.next()];
    deepEqual(
      takings.map(({ disposition, returned }) => [disposition, returned]),
      [
        ["wrong_amount", 7n],
        ["paid", 30n],
        ["duplicate", 100n],
      ],
    );
    await restored.request({ amount: 100n, reference: "tea" });
    equal(
      JSON.stringify(await restored.outcome("tea")),
      JSON.stringify({
        state: "paid",
        payments: [
          { id: sale.id, returned: "30" },
          { id: takings[2]?.id, returned: "100" },
        ],
        returned: "30",
      }),
    );
  });

  test("refunds in parts, never too much, and never a pay-back", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    const paid = await payer.pay({ payee: first.wallet.account, amount: 100n });
    await Promise.all([has(first.wallet, 1100n), archived(paid.id)]);
    shop.backUp();
    const part = await first.wallet.refund(paid.id, { amount: 30n });
    equal((await first.wallet.refund(paid, { amount: 30n, number: 1 })).id, part.id);
    await rejects(first.wallet.refund(paid, { amount: 30n }), { code: "repeated" });
    await archived((await first.wallet.refund(paid, { amount: 30n, number: 2 })).id);
    await first.close();

    shop.restore(true);
    const { wallet } = await shop.open();
    await rejects(wallet.refund(paid, { amount: 41n }), { code: "too_much" });
    equal((await wallet.refund(paid)).payment.terms.amount, 40n);
    await rejects(wallet.refund(paid), { code: "too_much" });
    await has(payer, 1000n);
    await rejects(payer.refund(part), { code: "not_refundable" });
    const terms = { ...paid.payment.terms, payer: treasuryOf(wallet.account) };
    const deposit = { ...paid, payment: { ...paid.payment, terms } };
    await rejects(wallet.refund(deposit), { code: "not_refundable" });
  });

  test("refunds nothing twice from a backup when one archive is down and the other lists nothing", async (t) => {
    const [key, payer] = await Promise.all([devnet.customer(), customer()]);
    const wallet = await devnet.wallet(key);
    const pay = (amount: bigint) => payer.pay({ payee: wallet.account, amount });
    const [small, large] = [await pay(10n), await pay(20n)];
    await has(wallet, 1030n);
    await wallet.refund(small);
    const empty = await liar(t, says(200, EMPTY));
    const journal = await devnet.journal(`${key.publicKey}-old`);
    const old = await devnet.wallet(key, { journal, archives: [empty, "http://127.0.0.1:1"] });
    await rejects(old.refund(large, {}, { signal: AbortSignal.timeout(2000) }));
    await old.refund(small, {}, { signal: AbortSignal.timeout(5000) }).catch(() => {});
    // Whatever it has signed is now seen to its end.
    await old.close();
    const healed = await devnet.wallet(key, { journal: await devnet.journal(`${key.publicKey}-old`) });
    await healed.resume();
    await archived(wallet.payments[0]?.id ?? "");
    deepEqual(
      [await healed.balance(), toOthers(healed).map(({ id }) => id)],
      [1020n, [wallet.payments[0]?.id]],
    );
  });

  test("ends no request from a backup on the silence of one archive", async (t) => {
    const { shop, first, id } = await soldAfterABackup(t);
    await first.close();
    shop.restore(false);
    const empty = await liar(t, says(200, EMPTY));
    const misled = await shop.open({ archives: [empty, "http://127.0.0.1:1"] });
    await rejects(misled.till.outcome("tea", { signal: AbortSignal.timeout(1500) }), {
      name: "TimeoutError",
    });
    await misled.close();
    await archived(id);
    const { till } = await shop.open();
    deepEqual(await till.outcome("tea"), paidBy(id));
  });

  test("opens no request for an account that its bank has not opened", async (t) => {
    const wallet = await devnet.wallet(SecretKey.generate());
    const options = { network: devnet.network, account: wallet.account };
    const keyless = await Till.open({ ...options, journal: await devnet.journal("keyless") });
    const till = await Till.open({ ...options, wallet, journal: await devnet.journal("stranger") });
    t.after(() => Promise.all([till.close(), keyless.close()]));
    await rejects(keyless.request({ amount: 1n, reference: "tea" }), { code: "no_wallet" });
    await rejects(till.request({ amount: 1n, reference: "tea" }), { code: "unknown_account" });
  });

  test("opens no request while its bank is away, unless that has said before that the account is open", async (t) => {
    const [shop, network] = [await merchant(t), withBankAt(NOWHERE)];
    const first = await shop.open({ network });
    await rejects(first.till.request({ amount: 1n, reference: "tea" }), { code: "unreachable" });
    await first.close();
    const second = await shop.open();
    await second.till.request({ amount: 1n, reference: "tea" });
    await second.close();
    await (await shop.open({ network })).till.request({ amount: 1n, reference: "cake" });
  });

  test("an operator repeats an order that the validators have yet to confirm", async (t) => {
    const { account } = await customer();
    const answer = await call(devnet.network.bank(0).http ?? "", `/v1/accounts/${account}`);
    let asked = 0;
    const slow = await liar(t, (response) =>
      (asked++ % 2 ? says(200, answer) : says(503, { code: "catching_up", retry: true }))(response),
    );
    const bank = new BankOperator(withBankAt(slow), "token");
    const allowances = [await bank.openAccount(account), await bank.deposit(account, "first", 1000n)];
    deepEqual([allowances.map(({ limit }) => limit), asked], [[1000n, 1000n], 4]);
  });

  test("is neither paid by a payment from before it, nor returns one", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open({ archives: [NOWHERE] });
    const pay = (reference: string, amount = 100n) =>
      payer.pay({ payee: first.wallet.account, amount, reference });
    const early = [await pay("order-1"), await pay("order-2", 7n), await pay("order-1.aaaaaaaaaaaaa")];
    const order = (reference: string) => first.till.request({ amount: 100n, reference });
    const [request] = [await order("order-1"), await order("order-2")];
    await first.close();
    const { till, wallet } = await shop.open();
    for (const _ of early) equal((await till.next()).disposition, "unrequested");
    const { id } = await payer.payRequest(request.uri);
    deepEqual([await till.outcome("order-1"), toOthers(wallet)], [paidBy(id), []]);
  });

  test("is not paid by what went back, when a backup lacks it and it is opened again", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    shop.backUp();
    const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 0 });
    const { proof } = await payer.pay(billOf(request));
    await has(payer, 1000n);
    await first.close();
    shop.restore(false);
    const { till } = await shop.open();
    deepEqual(
      await till.request({ amount: 100n, reference: "tea", expiresInMs: 0, expiresAt: request.expiresAt }),
      request,
    );
    await till.accept(proof);
    deepEqual([await till.outcome("tea"), (await till.next()).disposition], [expired(request), "late"]);
  });

  test("pays back a wrong amount for a request that a backup lacks", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    shop.backUp();
    const request = await first.till.request({ amount: 100n, reference: "tea" });
    await first.close();
    shop.restore(false);
    const { id } = await payer.pay({ ...billOf(request), amount: 7n });
    const { till, wallet } = await shop.open();
    equal((await till.next()).disposition, "wrong_amount");
    await has(payer, 1000n);
    deepEqual(paidBack(wallet), [id]);
  });

  test("calls no earlier payment the sale, from a backup, until an archive answers", async (t) => {
    const [shop, payer, second] = await Promise.all([merchant(t), customer(), customer()]);
    const first = await shop.open();
    const { uri } = await first.till.request({ amount: 100n, reference: "tea" });
    shop.backUp();
    await payer.payRequest(uri);
    await first.till.outcome("tea");
    const { proof } = await second.payRequest(uri);
    await has(second, 1000n);
    await archived(toOthers(first.wallet)[0]?.id ?? "");
    const terminal = { wallet: undefined, requestSecret: await first.wallet.requestSecret() };
    await first.close();
    shop.restore(false);
    const cutOff = await shop.open({ ...terminal, archives: [NOWHERE] });
    await cutOff.till.accept(proof);
    await rejects(cutOff.till.next({ signal: AbortSignal.timeout(1500) }), { name: "TimeoutError" });
    await cutOff.close();
    equal((await (await shop.open(terminal)).till.next()).disposition, "duplicate");
  });

  test("is paid still, when a backup lacks it and it is opened again", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const [first, order] = [await shop.open(), { amount: 100n, reference: "tea" }];
    shop.backUp();
    const { id } = await payer.payRequest((await first.till.request(order)).uri);
    deepEqual(await first.till.outcome("tea"), paidBy(id));
    await first.close();
    shop.restore(false);
    const { till } = await shop.open();
    // A code that ends before the first one does is not paid by it, but its sale is.
    const { expiresAt } = await till.request({ ...order, expiresInMs: 0 });
    deepEqual(await till.outcome("tea"), { state: "expired", expiresAt, isSalePaid: true });
    await till.request({ ...order, expiresAt: BigInt(Date.now() + 300_000) * 1000n });
    deepEqual(await till.outcome("tea"), paidBy(id));
  });

  test("expires at a shop that has no money, while its bank is away", async (t) => {
    const [{ till, wallet }, { account }] = await Promise.all([(await merchant(t)).open(), customer()]);
    await wallet.pay({ payee: account, amount: 1000n });
    const requests = await Promise.all(
      ["tea", "cake"].map((reference) => till.request({ amount: 1n, reference, expiresInMs: 0 })),
    );
    await devnet.pausing("bank", [0], async () => {
      for (const request of requests) deepEqual(await till.outcome(request.reference), expired(request));
    });
    deepEqual([await wallet.balance(), wallet.payments.length], [0n, 1]);
  });

  test("says that it waits for validators, and goes on asking when its caller has given up", async (t) => {
    const { till } = await (await merchant(t)).open();
    await till.request({ amount: 1n, reference: "tea" });
    const request = await devnet.pausing("validator", [0, 1], async () => {
      const request = await till.request({ amount: 1n, reference: "cake", expiresInMs: 500 });
      await untilExpiry(request);
      await rejects(till.outcome("cake", { signal: AbortSignal.timeout(200) }), { name: "TimeoutError" });
      await eventually("it says so", () => till.holdup("cake")?.for === "validators");
      return request;
    });
    await eventually("it has ended", () => till.holdup("cake") === undefined);
    deepEqual(await till.outcome("cake"), expired(request));
  });

  /** A request that was paid in time while its till was off, and has since expired. */
  const paidWhileOff = (t: TestContext, kind: Parameters<typeof merchant>[1] = {}) =>
    beforeTheExpiry(async (expiresInMs) => {
      const [shop, payer] = await Promise.all([merchant(t, kind), customer()]);
      const first = await shop.open();
      const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs });
      await first.close();
      shop.backUp();
      return { shop, payer, request, paid: await payer.pay(billOf(request)) };
    });

  test("is paid by a payment that the till was off for, and says so from a backup too", async (t) => {
    const { shop, paid } = await paidWhileOff(t);
    const second = await shop.open({ archives: most() });
    deepEqual(await second.till.outcome("tea"), paidBy(paid.id));
    await second.close();

    shop.restore(false);
    const { till, wallet } = await shop.open();
    deepEqual(await till.outcome("tea"), paidBy(paid.id));
    await has(wallet, 1100n);
  });

  test("shows that the money has gone back, though the wallet is old and one archive hides that", async (t) => {
    const { shop, payer, paid } = await paidWhileOff(t, { isSilent: true });
    const lost = await shop.open({ archives: [NOWHERE] });
    await has(lost.wallet, 1100n);
    await archived((await lost.wallet.refund(paid, { number: 0, isTurnedDown: true })).id);
    await Promise.all([has(payer, 1000n), lost.close()]);
    shop.restore(true);
    const hiding = await liar(t, says(200, EMPTY));
    const second = await shop.open({ archives: [hiding, devnet.node("archive", 0).http, NOWHERE] });
    const taking = await second.till.next();
    notEqual(taking.disposition, "paid");
    equal(taking.returned, 100n);
    await rejects(second.till.outcome("tea", { signal: AbortSignal.timeout(1500) }), {
      name: "TimeoutError",
    });
    await second.close();
    const third = await shop.open();
    equal((await third.till.outcome("tea")).state, "given_up");
    await third.close();
    shop.restore(true);
    const { till } = await shop.open({ archives: [hiding, NOWHERE, `${NOWHERE}/`] });
    await till.accept(paid.proof);
    deepEqual(await till.outcome("tea"), {
      state: "paid",
      payments: [{ id: paid.id, returned: null }],
      returned: null,
    });
  });

  test("finds a merchant's refund past an archive that hides it", async (t) => {
    const { shop, payer, paid } = await paidWhileOff(t, { isSilent: true });
    const lost = await shop.open({ archives: [NOWHERE] });
    await has(lost.wallet, 1100n);
    await archived((await lost.wallet.refund(paid, { number: 1 })).id);
    await Promise.all([has(payer, 1000n), lost.close()]);
    shop.restore(true);
    const hiding = await liar(t, says(200, EMPTY));
    const { till } = await shop.open({ archives: [hiding, devnet.node("archive", 0).http, NOWHERE] });
    deepEqual(await till.outcome("tea"), paidBy(paid.id, 100n));
  });

  test("gives one answer if its archives are away at the expiry", async (t) => {
    const { shop, first, id } = await beforeTheExpiry(async (expiresInMs) => {
      const [shop, payer] = await Promise.all([merchant(t), customer()]);
      const first = await shop.open({ archives: [NOWHERE] });
      const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs });
      return { shop, first, request, id: (await payer.pay(billOf(request))).id };
    });
    await rejects(first.till.outcome("tea", { signal: AbortSignal.timeout(1500) }), { name: "TimeoutError" });
    await first.close();
    deepEqual(await (await shop.open()).till.outcome("tea"), paidBy(id));
  });

  test("is paid by a payment that was saved in time, though a crash follows at once", async (t) => {
    const wallet = await customer();
    const options = { network: devnet.network, account: wallet.account, wallet, archives: [NOWHERE] };
    const { journal, id } = await beforeTheExpiry(async (expiresInMs) => {
      const [payer, lines] = [await customer(), [] as string[]];
      const append = async (line: string) => {
        if (lines.at(-1)?.includes("proof")) throw new Error("the disk is full");
        lines.push(line);
      };
      const journal = { read: async () => [...lines], append, close: async () => {} };
      const first = await Till.open({ ...options, journal });
      const request = await first.request({ amount: 100n, reference: "tea", expiresInMs });
      const { id, proof } = await payer.pay(billOf(request));
      await first.accept(proof).catch(() => {});
      await first.close();
      return { request, journal, id };
    });
    const till = await Till.open({ ...options, journal: { ...journal, append: async () => {} } });
    t.after(() => till.close());
    equal((await till.outcome("tea")).state, "paid");
    await till.close();
    const { archives, ...online } = options;
    const again = await Till.open({ ...online, journal: { ...journal, append: async () => {} } });
    t.after(() => again.close());
    await eventually("it lists the payment", async () => saleOf(await again.outcome("tea")) === id);
  });

  test("does not expire beside a payment, though a liar shows the archives' statements on another request", async (t) => {
    const { shop, payer, paid } = await paidWhileOff(t);
    const asked = await shop.open({ archives: [NOWHERE] });
    const { payee, reference } = await asked.till.request({
      amount: 100n,
      reference: "cake",
      expiresInMs: 0,
    });
    await asked.close();
    const path = `/v1/expiry?payee=${payee}&amount=100&reference=${Buffer.from(reference).toString("hex")}&wait_ms=9000`;
    const liars = devnet.network.archives.map(async ({ http }) =>
      liar(t, says(200, { ...EMPTY, ...(await call<object>(http, path)) })),
    );
    const misled = await shop.open({ archives: await Promise.all(liars) });
    equal((await misled.till.outcome("cake")).state, "expired");
    await rejects(misled.till.outcome("tea", { signal: AbortSignal.timeout(1500) }), {
      name: "TimeoutError",
    });
    await misled.close();
    const { till, wallet } = await shop.open();
    deepEqual(
      [await till.outcome("tea"), await payer.balance(), paidBack(wallet)],
      [paidBy(paid.id), 900n, []],
    );
  });

  test("does not pay back a sale that a snapshot and the archives hide", async (t) => {
    const [{ shop, first, request, id }, other] = await Promise.all([
      soldAfterABackup(t, { isSilent: true }),
      customer(),
    ]);
    await first.close();
    shop.restore(true);
    const empty = await liar(t, says(200, EMPTY));
    const misled = await shop.open({ archives: [empty, NOWHERE] });
    await rejects(misled.till.outcome("tea", { signal: AbortSignal.timeout(1500) }), {
      name: "TimeoutError",
    });
    await misled.close();

    const { till, wallet } = await shop.open();
    deepEqual(await till.outcome("tea"), paidBy(id));
    const wrong = await other.pay({ ...billOf(request), amount: 99n });
    await has(other, 1000n);
    deepEqual(paidBack(wallet), [wrong.id]);
  });

  test("keeps one of two right payments, though a snapshot hears them in the other order", async (t) => {
    const [shop, payer, other] = await Promise.all([merchant(t, { isSilent: true }), customer(), customer()]);
    const first = await shop.open();
    const { uri } = await first.till.request({ amount: 100n, reference: "tea" });
    shop.backUp();
    const sale = await payer.payRequest(uri);
    const { id } = sale;
    deepEqual(await first.till.outcome("tea"), paidBy(id));
    const second = await other.payRequest(uri);
    await has(other, 1000n);
    await first.close();
    shop.restore(true);

    const misled = await shop.open({ archives: [NOWHERE] });
    for (const { proof } of [second, sale]) await misled.till.accept(proof);
    // It tries to pay back the sale, and says nothing until its wallet has found that the other has gone back.
    const { disposition, returned } = await misled.till.next();
    deepEqual([disposition, returned], ["duplicate", 100n]);
    await eventually("it has found its pay-back", () => toOthers(misled.wallet)[0]?.state === "confirmed");
    equal(saleOf(await misled.till.outcome("tea")), id);
    await misled.close();
    const { till, wallet } = await shop.open();
    deepEqual(
      [await till.outcome("tea"), await wallet.balance(), paidBack(wallet)],
      [
        {
          ...paidBy(id),
          payments: [
            { id: second.id, returned: 100n },
            { id, returned: 0n },
          ],
        },
        1100n,
        [second.id],
      ],
    );
  });

  test("does not show as received what the bank has paid back", async () => {
    const [payer, account] = [await customer(), accountOf(0, SecretKey.generate().publicKey)];
    const dispositions = async (count: number, network = devnet.network) => {
      const till = await Till.open({ network, account, journal: await devnet.journal(account) });
      const seen = [];
      while (seen.length < count) seen.push((await till.next()).disposition);
      await till.close();
      return seen;
    };
    await payer.pay({ payee: account, amount: 1n });
    await has(payer, 1000n);
    deepEqual(await dispositions(1), ["doubtful"]);

    const bank = new BankOperator(devnet.network, readFileSync(`${devnet.dir}/keys/bank-0.token`, "utf8"));
    await bank.openAccount(account);
    await payer.pay({ payee: account, amount: 2n });
    await eventually("the bank has answered", async () => {
      const [early, late] = await dispositions(2);
      equal(early, "doubtful");
      return late === "unrequested";
    });
    // What was issued later needs no bank.
    deepEqual(await dispositions(2, withBankAt(NOWHERE)), ["doubtful", "unrequested"]);
  });

  test("goes on and ends with one archive down", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open({ archives: [NOWHERE] });
    await payer.pay({ payee: first.wallet.account, amount: 100n, reference: "tea" });
    const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 1000 });
    const { id } = await payer.payRequest(
      (await first.till.request({ amount: 100n, reference: "cake" })).uri,
    );
    await first.close();
    const { till } = await shop.open({ archives: most() });
    deepEqual([await till.outcome("tea"), await till.outcome("cake")], [expired(request), paidBy(id)]);
    deepEqual([(await till.next()).disposition, (await till.next()).disposition], ["unrequested", "paid"]);
  });

  test("drops no pay-back for a server's error, which cannot pass for the SDK's own", async (t) => {
    const [key, payer] = await Promise.all([devnet.customer(), customer()]);
    const network = withBankAt(await liar(t, says(409, { code: "too_much", retry: false })));
    const open = async (wallet: Wallet, onSetback?: TillOptions["onSetback"]) => {
      const journal = await devnet.journal(`${key.publicKey}-till`);
      const till = await Till.open({
        network: devnet.network,
        account: wallet.account,
        journal,
        wallet,
        onSetback,
      });
      t.after(() => till.close());
      return till;
    };
    const [deceived, setbacks] = [await devnet.wallet(key, { network }), [] as string[]];
    const first = await open(deceived, (queue) => setbacks.push(queue));
    const wrong = await payer.pay({
      ...(await first.request({ amount: 100n, reference: "tea" })),
      amount: 99n,
    });
    await rejects(deceived.refund(wrong), { code: "refused" });
    await eventually("it will try again", () => setbacks.includes("pay-backs"));
    await first.close().then(() => deceived.close());
    await open(await devnet.wallet(key));
    await has(payer, 1000n);
  });

  test("refuses the journal of another account, network or kind", async (t) => {
    const [key, other] = await Promise.all([devnet.customer(), devnet.customer()]);
    const [wallet, name] = [await devnet.wallet(key), `${key.publicKey}-own`];
    const own = { network: devnet.network, account: wallet.account };
    const till = await Till.open({ ...own, wallet, journal: await devnet.journal(name) });
    await till.request({ amount: 1n, reference: "tea" });
    await Promise.all([till.close(), wallet.close()]);
    const open = async (options: Partial<TillOptions>, journal = name) => {
      const till = await Till.open({ ...own, journal: await devnet.journal(journal), ...options });
      t.after(() => till.close());
    };
    const [refused, account] = [{ code: "wrong_account" }, accountOf(0, other.publicKey)];
    await rejects(open({ account }), refused);
    await rejects(open({ network: otherNetwork, archives: [NOWHERE] }), refused);
    await rejects(open({}, key.publicKey), refused);
    await rejects(devnet.wallet(other, { journal: await devnet.journal(key.publicKey) }), refused);
    await open({});
  });

  test("pays back what named a request that it had lost, though it was killed as it was given that again", async (t) => {
    const [wallet, payer, lines] = [await customer(), await customer(), [] as string[]];
    const own = { network: devnet.network, account: wallet.account, wallet };
    const lost = await Till.open({ ...own, journal: inMemory() });
    const request = await lost.request({ amount: 100n, reference: "tea" });
    await lost.close();
    const wrong = await payer.pay({ ...billOf(request), amount: 99n });
    const append = async (line: string) => {
      lines.push(line);
      if (line.includes('{"request"')) throw new Error("killed");
    };
    const dying = await Till.open({ ...own, journal: { ...inMemory(), append } });
    await eventually("it has passed the payment", () => lines.some((it) => it.includes('"pay-backs"')));
    await rejects(dying.request({ ...request, reference: "tea" }), /killed/).finally(() => dying.close());
    const till = await Till.open({ ...own, journal: inMemory(lines) });
    t.after(() => till.close());
    await eventually("it has gone back", () => paidBack(wallet).includes(wrong.id));
  });

  test("pays back once with a fast clock, which holds up no later bill", async (t) => {
    const [shop, payer, now] = [await merchant(t), await customer(), Date.now];
    const first = await shop.open();
    const request = await first.till.request({ amount: 100n, reference: "tea" });
    await first.close();
    const wrong = await payer.pay({ ...billOf(request), amount: 1n });
    await archived(wrong.id);

    t.mock.method(Date, "now", () => now() + 86_400_000);
    const { wallet } = await shop.open();
    await has(payer, 1000n);
    await wallet.pay({ payee: payer.account, amount: 1000n, reference: "wages" });
    deepEqual(paidBack(wallet), [wrong.id, undefined]);
  });

  test("an old journal's refund with no number is the next one", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t, { isSilent: true }), customer()]);
    const first = await shop.open();
    const paid = await payer.pay({ payee: first.wallet.account, amount: 100n });
    await has(first.wallet, 1100n);
    shop.backUp();
    await archived((await first.wallet.refund(paid, { amount: 10n })).id);
    await first.close();
    shop.restore(true);
    const { wallet } = await shop.open();
    await rejects(wallet.refund(paid, { amount: 10n }), { code: "repeated" });
    equal(payBackOf((await wallet.refund(paid, { amount: 11n })).payment.terms)?.number, 2);
    equal(wallet.isBehind, false);
  });

  test("pays back to another bank through the archives that it is given", async (t) => {
    const archives = devnet.network.archives.map(({ http }) => http);
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8");
    const network = Network.fromToml(
      archives.reduce((text, url) => text.replace(`"${url}"`, `"${NOWHERE}"`), file),
    );
    const [shop, key] = await Promise.all([merchant(t), devnet.customer(1000n, 1)]);
    const [{ till }, payer] = [await shop.open({ network, archives }), await devnet.wallet(key, { bank: 1 })];
    await payer.pay({ ...(await till.request({ amount: 100n, reference: "tea" })), amount: 1n });
    await has(payer, 1000n);
  });

  test("pays back to another bank only once its own is resumed, and meanwhile pays within it", async (t) => {
    const [key, neighbour] = await Promise.all([devnet.customer(1000n, 1), devnet.customer(1n, 1)]);
    const [file, payer] = [`${devnet.dir}/network.toml`, await customer()];
    const enact = (change: string) => {
      const [draft, run] = [
        `${devnet.dir}/draft${change}.json`,
        (...words: string[]) => execFileSync(TALLYLINE, ["amendment", ...words], { stdio: "pipe" }),
      ];
      run("propose", "--network", file, change, "1", "--out", draft);
      for (const index of [0, 1, 2, 3, 4])
        run("sign", "--config", `${devnet.dir}/config/validator-${index}.toml`, draft);
      run("publish", "--network", file, draft);
    };
    const [network, setbacks] = [Network.fromToml(readFileSync(file, "utf8")), [] as unknown[]];
    const wallet = await devnet.wallet(key, { network, bank: 1 });
    enact("--suspend");
    for (const index of [0, 1]) {
      const ask = () => call(devnet.node("archive", index).http, "/v1/amendments/1").catch(() => null);
      await eventually("the archive has it", ask);
    }
    const till = await Till.open({
      network,
      account: wallet.account,
      journal: await devnet.journal(`${key.publicKey}-till`),
      wallet,
      onSetback: (queue, error) => queue === "pay-backs" && setbacks.push((error as { code: string }).code),
    });
    t.after(() => till.close());
    const wrong = await payer.pay({
      ...(await till.request({ amount: 100n, reference: "tea" })),
      amount: 1n,
    });
    await eventually("it will try again", () => setbacks.includes("suspended"));
    deepEqual(paidBack(wallet), []);
    await has(wallet, 1001n);
    await rejects(wallet.refund(wrong), { code: "suspended" });
    await wallet.pay({ payee: accountOf(1, neighbour.publicKey), amount: 1n, reference: "wages" });
    const suspended = network.amendment(1);

    // This wallet has not heard of the suspension, so it signs what the validators refuse, and then cancels it.
    const unaware = await devnet.wallet(neighbour, {
      network: Network.fromToml(readFileSync(file, "utf8")),
      bank: 1,
    });
    await has(unaware, 2n);
    await rejects(unaware.pay({ payee: payer.account, amount: 2n }), { code: "suspended" });
    equal(unaware.payments[0]?.state, "dead");
    await unaware.pay({ payee: wallet.account, amount: 2n, reference: "rent" });
    enact("--resume");
    await has(payer, 1000n);

    // The file knows only of the suspension, and its archives are out of reach. The second run has no archive at all.
    await till.close().then(() => wallet.close());
    const [other, urls] = [await devnet.customer(1000n, 1), network.archives.map(({ http }) => http)];
    for (const archives of [urls, [NOWHERE]]) {
      const old = Network.fromToml(
        urls.reduce((text, url) => text.replace(`"${url}"`, `"${NOWHERE}"`), readFileSync(file, "utf8")),
      );
      if (suspended) old.amend(suspended);
      const again = await devnet.wallet(other, { network: old, bank: 1, archives });
      await again.pay({ payee: payer.account, amount: 1n });
      await again.close();
    }
  });

  test("says when it can reach no archive, and is still paid by a receipt", async (t) => {
    const told: boolean[] = [];
    const options = {
      archives: ["http://127.0.0.1:1"],
      onCutOff: (isCutOff: boolean) => told.push(isCutOff),
    };
    const { till } = await (await merchant(t)).open(options);
    await eventually("it says so", () => till.isCutOff);
    const { uri } = await till.request({ amount: 5n, reference: "tea" });
    const { id } = await till.accept((await (await customer()).payRequest(uri)).proof);
    deepEqual([saleOf(await till.outcome("tea")), told], [id, [true]]);
  });
});
