import { deepEqual, equal, match, rejects } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { call, payBackOf, qrCode, Till, type TillOptions, type Wallet } from "@tallyline/sdk";
import { Devnet, eventually, PATIENCE_MS, stranger, TALLYLINE } from "./devnet.js";
import { liar, says } from "./liar.js";

describe("a checkout on a real network", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  before(async () => {
    devnet = await Devnet.start();
  });
  after(() => devnet.stop());

  const customer = async () => devnet.wallet(await devnet.customer());
  const has = (wallet: Wallet, amount: bigint) =>
    eventually(`it has ${amount}`, async () => (await wallet.balance()) === amount);
  const archived = async (id: string) => {
    for (const index of [0, 1]) {
      const ask = () =>
        call(devnet.node("archive", index).http, `/v1/payments/${id}/receipt`).catch(() => null);
      await eventually("the archive has it", ask);
    }
  };

  /** A merchant with 1000 of its own, so that paying back too much would not fail for lack of money. */
  async function merchant(t: TestContext) {
    const key = await devnet.customer();
    const files = [key.publicKey, `${key.publicKey}-till`].map((name) => `${devnet.dir}/${name}.journal`);
    const open = async (options: Partial<TillOptions> = {}) => {
      const [wallet, journal] = [await devnet.wallet(key), await devnet.journal(`${key.publicKey}-till`)];
      const till = await Till.open({
        network: devnet.network,
        account: wallet.account,
        journal,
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
    return { open, backUp, restore };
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
    deepEqual(await till.outcome(order.reference), { state: "paid", id });
    await second.payRequest(request.uri);
    deepEqual([(await till.next()).disposition, (await till.next()).disposition], ["paid", "duplicate"]);
    await Promise.all([has(wrong, 1000n), has(second, 1000n), has(right, 750n), has(wallet, 1250n)]);
    deepEqual(payBackOf(wallet.payments[0]?.payment.terms ?? mistake.payment.terms), {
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

  test("expires for good, and pays back once what it had not saved by then", async (t) => {
    const [shop, payer, tardy] = await Promise.all([merchant(t), customer(), customer()]);
    const first = await shop.open();
    const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 1000 });
    await first.close();
    const { id } = await payer.pay({ ...request, expiresAt: undefined });
    await sleep(1000);
    await rejects(tardy.payRequest(request.uri), { code: "expired" });
    equal((await payer.payRequest(request.uri)).id, id);

    shop.backUp();
    const second = await shop.open();
    deepEqual(
      [await second.till.outcome("tea"), (await second.till.next()).disposition],
      [{ state: "expired" }, "late"],
    );
    await has(payer, 1000n);
    await archived(second.wallet.payments[0]?.id ?? "");
    await second.close();

    shop.restore(false);
    const { till, wallet } = await shop.open();
    deepEqual([await till.outcome("tea"), (await till.next()).disposition], [{ state: "expired" }, "late"]);
    await eventually("it has found its pay-back", () => wallet.payments[0]?.state === "confirmed");
    deepEqual([wallet.payments.length, await wallet.balance()], [1, 1000n]);
  });

  for (const inPlace of [false, true]) {
    test(`stays paid when a backup is put back ${inPlace ? "in place" : "as new files"} after the expiry`, async (t) => {
      const [shop, payer, second] = await Promise.all([merchant(t), customer(), customer()]);
      const first = await shop.open();
      const { uri, expiresAt } = await first.till.request({
        amount: 100n,
        reference: "tea",
        expiresInMs: 8000,
      });
      shop.backUp();
      const { id } = await payer.payRequest(uri);
      deepEqual(await first.till.outcome("tea"), { state: "paid", id });
      await second.payRequest(uri);
      await has(second, 1000n);
      await archived(first.wallet.payments[0]?.id ?? "");
      await first.close();
      await sleep(Number(expiresAt / 1000n) - Date.now());

      shop.restore(inPlace);
      const { till, wallet } = await shop.open();
      deepEqual(await till.outcome("tea"), { state: "paid", id });
      await eventually("it has found its pay-back", () => wallet.payments[0]?.state === "confirmed");
      deepEqual([wallet.payments.length, await wallet.balance()], [1, 1100n]);
    });
  }

  test("is not paid by what went back, when a backup lacks it and it is opened again", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    shop.backUp();
    const request = await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 0 });
    const { proof } = await payer.pay({ ...request, expiresAt: undefined });
    await has(payer, 1000n);
    await first.close();
    shop.restore(false);
    // With no archive, so that it does not hear of the payment first.
    const second = await shop.open({ archives: ["http://127.0.0.1:1"] });
    await second.till.request({ amount: 100n, reference: "tea", expiresInMs: 20_000 });
    await second.close();
    const { till } = await shop.open();
    await till.accept(proof);
    deepEqual(await till.outcome("tea"), { state: "expired" });
  });

  test("cannot claim a payment that the till had before it", async (t) => {
    const [{ till, wallet }, payer] = await Promise.all([(await merchant(t)).open(), customer()]);
    await till.accept((await payer.pay({ payee: wallet.account, amount: 100n, reference: "tea" })).proof);
    await till.request({ amount: 99n, reference: "tea" });
    equal((await till.next()).disposition, "unrequested");
  });

  test("is not paid by an older payment with its reference, when one comes just before it", async (t) => {
    const [shop, payer, other] = await Promise.all([merchant(t), customer(), customer()]);
    const first = await shop.open();
    const bill = { payee: first.wallet.account, amount: 100n, reference: "tea" };
    await first.till.accept((await other.pay(bill)).proof);
    await first.close();
    const { id } = await payer.pay(bill);
    const second = await shop.open({ archives: ["http://127.0.0.1:1"] });
    await second.till.request({ amount: 100n, reference: "tea", expiresInMs: 20_000 });
    await second.close();
    deepEqual(await (await shop.open()).till.outcome("tea"), { state: "paid", id });
  });

  test("refunds in parts, never too much, and never a pay-back", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    const paid = await payer.pay({ payee: first.wallet.account, amount: 100n });
    await has(first.wallet, 1100n);
    shop.backUp();
    const part = await first.wallet.refund(paid.id, { amount: 30n });
    equal((await first.wallet.refund(paid, { amount: 30n, number: 1 })).id, part.id);
    await archived((await first.wallet.refund(paid, { amount: 30n })).id);
    await first.close();

    shop.restore(true);
    const { wallet } = await shop.open();
    await rejects(wallet.refund(paid, { amount: 41n }), { code: "too_much" });
    equal((await wallet.refund(paid)).payment.terms.amount, 40n);
    await rejects(wallet.refund(paid), { code: "too_much" });
    await has(payer, 1000n);
    await rejects(payer.refund(part), { code: "not_refundable" });
  });

  test("refunds nothing twice from a backup when one archive is down and the other lists nothing", async (t) => {
    const [key, payer] = await Promise.all([devnet.customer(), customer()]);
    const wallet = await devnet.wallet(key);
    const pay = (amount: bigint) => payer.pay({ payee: wallet.account, amount });
    const [small, large] = [await pay(10n), await pay(20n)];
    await Promise.all([wallet.refund(small), has(wallet, 1020n)]);
    const empty = await liar(t, says(200, { payments: [], next: null }));
    const journal = await devnet.journal(`${key.publicKey}-old`);
    const old = await devnet.wallet(key, { journal, archives: [empty, "http://127.0.0.1:1"] });
    await rejects(old.refund(large, {}, { signal: AbortSignal.timeout(2000) }));
    await old.refund(small, {}, { signal: AbortSignal.timeout(5000) }).catch(() => {});
    const again = old.payments.filter(({ payment }) => payBackOf(payment.terms)?.original === small.id);
    deepEqual(
      again.filter(({ id }) => id !== wallet.payments[0]?.id),
      [],
    );
  });

  test("ends no request from a backup on the silence of one archive", async (t) => {
    const [shop, payer] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    const { uri } = await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 3000 });
    shop.backUp();
    const { id } = await payer.payRequest(uri);
    deepEqual(await first.till.outcome("tea"), { state: "paid", id });
    await first.close();
    shop.restore(false);
    const empty = await liar(t, says(200, { payments: [], next: null, caught_up_to: 2 ** 52 }));
    const misled = await shop.open({ archives: [empty, "http://127.0.0.1:1"] });
    await rejects(misled.till.outcome("tea", { signal: AbortSignal.timeout(4000) }));
    await misled.close();
    deepEqual(await (await shop.open()).till.outcome("tea"), { state: "paid", id });
  });

  test("pays no bill twice into a hole, after a restore that only one archive answered", async (t) => {
    const key = await devnet.customer();
    const [wallet, rent] = [await devnet.wallet(key), { payee: stranger(), amount: 100n, reference: "rent" }];
    await wallet.prepare({ ...rent, reference: "never sent" });
    const { id } = await wallet.pay(rent);
    await archived(id);
    const open = async (archives?: string[]) =>
      devnet.wallet(key, {
        journal: await devnet.journal(`${key.publicKey}-old`),
        ...(archives && { archives }),
      });
    const misled = await open([await liar(t, says(200, { payments: [], next: null })), "http://127.0.0.1:1"]);
    await misled.restore().catch(() => {});
    await rejects(misled.pay(rent), { code: "no_archive" });
    await rejects(misled.pay({ ...rent, reference: undefined }), { code: "no_archive" });
    await misled.close();
    equal((await (await open()).pay(rent)).id, id);
  });

  test("stays paid when a backup lacks it, though an earlier payment with its reference was refunded", async (t) => {
    const [shop, payer, other] = await Promise.all([merchant(t), customer(), customer()]);
    const first = await shop.open();
    shop.backUp();
    const early = await other.pay({ payee: first.wallet.account, amount: 100n, reference: "tea" });
    await first.till.accept(early.proof);
    await archived((await first.wallet.refund(early)).id);
    const order = { amount: 100n, reference: "tea", expiresInMs: 20_000 };
    const { id } = await payer.payRequest((await first.till.request(order)).uri);
    deepEqual(await first.till.outcome("tea"), { state: "paid", id });
    await first.close();
    shop.restore(false);
    const second = await shop.open({ archives: ["http://127.0.0.1:1"] });
    await second.till.request(order);
    await second.close();
    deepEqual(await (await shop.open()).till.outcome("tea"), { state: "paid", id });
  });

  test("is not paid, after a restore, by a payment that the till had before it", async (t) => {
    const [shop, other] = await Promise.all([merchant(t), customer()]);
    const first = await shop.open();
    const early = await other.pay({ payee: first.wallet.account, amount: 100n, reference: "tea" });
    await first.till.accept(early.proof);
    await first.till.request({ amount: 100n, reference: "tea", expiresInMs: 2000 });
    await first.close();
    deepEqual(await (await shop.open({ restored: true })).till.outcome("tea"), { state: "expired" });
  });

  test("opens no request for an account that its bank has not opened", async (t) => {
    const till = await Till.open({
      network: devnet.network,
      account: stranger(),
      journal: await devnet.journal("stranger"),
    });
    t.after(() => till.close());
    await rejects(till.request({ amount: 1n, reference: "tea" }), { code: "unknown_account" });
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
    deepEqual([await till.outcome("tea"), told], [{ state: "paid", id }, [true]]);
  });
});
