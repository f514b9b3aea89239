// What a call says of its bill when it ends without a receipt, and what its repeat then does.

import { deepEqual, equal, notEqual, rejects } from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { base64 } from "@scure/base";
import {
  type Account,
  accountOf,
  type Closed,
  type Paid,
  SecretKey,
  TallylineError,
  type Unknown,
  type Wallet,
} from "@tallyline/sdk";
import { fetchTotals } from "../src/client/bank.js";
import { treasuryOf } from "../src/protocol/account.js";
import { encode } from "../src/protocol/codec.js";
import { Payment, paymentId, signPayment, type Terms } from "../src/protocol/payment.js";
import { Driver } from "../src/wallet/driver.js";
import { Devnet, eventually, inMemory, PATIENCE_MS } from "./devnet.js";
import { EMPTY, liar, says } from "./liar.js";

describe("a call that gets no receipt", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  let payee: Account;
  before(async () => {
    devnet = await Devnet.start();
    payee = accountOf(0, (await devnet.customer()).publicKey);
  });
  after(() => devnet.stop());
  const bill = (amount: bigint, reference = "") => ({ payee, amount, reference });

  test("does not call a bill unpaid that another device has paid", async (t) => {
    const key = await devnet.customer();
    const phone = await devnet.wallet(key);
    const { id } = await phone.pay(bill(5n, "rent"));
    await devnet.archived(id);
    await devnet.order("PUT", `${phone.account}/frozen`);
    const cutOff = await devnet.wallet(key, {
      journal: inMemory(),
      archives: [await liar(t, says(502, ""))],
    });
    await rejects(cutOff.pay(bill(5n, "rent")), ({ code, retry, cause }: Unknown) => {
      deepEqual([code, retry, cause.code], ["unknown", true, "account_frozen"]);
      return true;
    });
    const tablet = await devnet.wallet(key, { journal: inMemory() });
    const known = (reference: string): Promise<string> =>
      tablet.pay(bill(5n, reference)).then(
        (paid) => paid.id,
        ({ code }) => (code === "unknown" ? known(reference) : code),
      );
    deepEqual([await known("rent"), await known("gas")], [id, "account_frozen"]);
  });

  test("takes no absence from an archive that lags, or has lost that time", async (t) => {
    for (const lack of [{ fresh: false }, { horizon: 2 ** 52 }]) {
      const archives = [await liar(t, says(200, { ...EMPTY, ...lack }))];
      const wallet = await devnet.wallet(await devnet.customer(), { archives });
      const { id } = await wallet.pay(bill(6n, "rent"));
      equal(await wallet.returned(id), null);
      await rejects(wallet.pay(bill(10n ** 12n, "yacht")), { code: "unknown" });
    }
  });

  test("counts what a bank pays back for its treasury", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    const { id } = await wallet.pay({ payee: treasuryOf(wallet.account), amount: 6n, reference: "slip" });
    await eventually("it has gone back", async () => (await wallet.returned(id)) === 6n);
  });

  test("does not call a bill paid that has gone back, on any device, and does not pay it again", async (t) => {
    const key = await devnet.customer();
    const wallet = await devnet.wallet(key);
    const slip = { payee: treasuryOf(wallet.account), amount: 6n, reference: "slip" };
    const { id } = await wallet.pay(slip);
    await eventually("it has gone back", async () => (await wallet.returned(id)) === 6n);
    const returned = { code: "returned", retry: false, members: { id } };
    await rejects(wallet.pay(slip), returned);
    await rejects(wallet.prepare(slip), returned);
    await rejects((await devnet.wallet(key, { journal: inMemory() })).pay(slip), returned);
    await eventually("nothing more is paid", async () => (await wallet.balance()) === 1000n);
    await wallet.close();
    const cutOff = await devnet.wallet(key, { archives: [await liar(t, says(502, ""))], patienceMs: 500 });
    await rejects(cutOff.pay(slip), { code: "unknown", id });
  });

  test("asks about few of many repeated bills, but finds the one that went back, and believes no archive that lags", async (t) => {
    const [key, shop] = [await devnet.customer(), await devnet.wallet(await devnet.customer())];
    const wallet = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
    const wages = Array.from({ length: 200 }, (_, at) => ({
      payee: shop.account,
      amount: 1n,
      reference: `wage-${at}`,
    }));
    const payAll = (wallet: Wallet) =>
      Promise.all(
        wages.map((it) =>
          wallet.pay(it).then(
            ({ id }) => id,
            ({ code }) => code,
          ),
        ),
      );
    const ids = await payAll(wallet);
    const refund = await shop.refund((await wallet.fate(ids[150])) as Paid, { number: 1 });
    await devnet.archived(refund.id);
    const { mock } = t.mock.method(globalThis, "fetch");
    // A busy machine may make one look too slow, and its bills then ask one by one.
    await eventually("one look has answered for most", async () => {
      mock.resetCalls();
      deepEqual(await payAll(wallet), ids.with(150, "returned"));
      return mock.calls.filter((it) => String(it.arguments[0]).includes("pays_back")).length < 3 * 100;
    });
    await wallet.close();
    for (const lack of [{ fresh: false }, { horizon: 2 ** 52 }]) {
      const archives = [await liar(t, says(200, { ...EMPTY, ...lack }))];
      const doubting = await devnet.wallet(key, { archives, patienceMs: 500 });
      deepEqual(new Set(await payAll(doubting).finally(() => doubting.close())), new Set(["unknown"]));
    }
  });

  test("names the payment by which another device has replaced one that went back", async () => {
    const [key, shop] = [await devnet.customer(), await devnet.wallet(await devnet.customer())];
    const [phone, rent] = [await devnet.wallet(key), { payee: shop.account, amount: 9n, reference: "rent" }];
    const wrong = await phone.pay(rent);
    await shop.refund(wrong, { number: 1 });
    const { id } = await (await devnet.wallet(key, { journal: inMemory() })).pay({ ...rent, amount: 8n });
    await rejects(phone.pay(rent), { code: "reference_taken", message: new RegExp(id) });
  });

  test("counts no deposit in a balance without another device's payment before it", async (t) => {
    const key = await devnet.customer();
    let answer: ((isChecked: boolean) => void) | undefined;
    const laptop = await devnet.wallet(key, { journal: inMemory() });
    // The archives' answer, which has no payment yet, is long on its way.
    t.mock.method(Driver.prototype, "look", () => new Promise((resolve) => (answer = resolve)));
    const phone = await devnet.wallet(key);
    const balance = laptop.balance();
    await eventually("it has asked the archives", async () => answer !== undefined);
    await phone.pay(bill(500n, "rent"));
    await devnet.order("PUT", `${phone.account}/deposits/wage`, { amount: "500" });
    // Any other call may ask the bank meanwhile.
    await laptop.requestSecret();
    answer?.(true);
    equal(await balance, 1000n);
  });

  test("does not say that a wrong amount was kept, unless the archives do", async (t) => {
    const wallet = await devnet.wallet(await devnet.customer(), { archives: [await liar(t, says(502, ""))] });
    const { id } = await wallet.pay(bill(6n, "rent"));
    await rejects(wallet.pay(bill(5n, "rent")), { code: "unknown", id });
  });

  test("is not paid again if it had no reference, and was pending at the upgrade", async () => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
    await wallet.prepare(bill(5n));
    const terms = { ...(wallet.payments[0]?.payment.terms as Terms), format: 1 } as const;
    const signed = base64.encode(encode(Payment, signPayment(devnet.network, key, terms)));
    const old: string[] = [];
    for (const entry of [{ ...JSON.parse(lines[0]?.slice(17) ?? ""), format: 1 }, { signed }]) {
      const json = JSON.stringify(entry);
      const checksum = createHash("sha256").update(`${old[0]?.slice(0, 16) ?? ""}${json}`);
      old.push(`${checksum.digest("hex").slice(0, 16)} ${json}`);
    }
    const cutOff = await devnet.wallet(key, { journal: inMemory([...old]), patienceMs: 100 });
    const repeat = devnet.pausing("bank", [0], () => cutOff.pay(bill(5n)));
    await rejects(repeat, { code: "timed_out", id: paymentId(devnet.network, terms) });
    const upgraded = await devnet.wallet(key, { journal: inMemory(old) });
    await rejects(upgraded.pay(bill(5n)), { code: "held_back" });
  });

  test("gives a final refund again once the shop is frozen", async () => {
    const key = await devnet.customer();
    const [shop, customer] = [await devnet.wallet(key), await devnet.wallet(await devnet.customer())];
    const sale = await customer.pay({ payee: shop.account, amount: 9n, reference: "sofa" });
    await eventually("it is credited", async () => (await shop.balance()) > 1000n);
    const { id } = await shop.refund(sale, { number: 1 });
    await devnet.archived(id);
    await devnet.order("PUT", `${shop.account}/frozen`);
    for (const wallet of [shop, await devnet.wallet(key, { journal: inMemory() })])
      equal((await wallet.refund(sale, { number: 1 })).id, id);
  });

  test("does not refuse a final refund while the archives are down", async (t) => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const shop = await devnet.wallet(key, { journal: inMemory(lines) });
    const customer = await devnet.wallet(await devnet.customer());
    const sale = await customer.pay({ payee: shop.account, amount: 9n, reference: "sofa" });
    await eventually("it is credited", async () => (await shop.balance()) > 1000n);
    await shop.refund(sale, { number: 1 });
    const archives = [await liar(t, says(502, ""))];
    const cutOff = await devnet.wallet(key, { journal: inMemory([...lines]), archives });
    await rejects(cutOff.refund(sale.id, { number: 1 }), { code: "unknown" });
  });

  test("is not answered with an old receipt after a kill and `resume`", async () => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const { id } = await (await devnet.wallet(key, { journal: inMemory(lines) })).pay(bill(5n));
    const killed = lines.slice(0, lines.findIndex((line) => line.includes('"signed"')) + 1);
    const wallet = await devnet.wallet(key, { journal: inMemory(killed) });
    await wallet.resume();
    await rejects(wallet.pay(bill(5n)), { code: "repeated", members: { id } });
  });

  test("takes no balance from archives that say they may lack payments", async (t) => {
    const archives = [await liar(t, says(200, { ...EMPTY, horizon: 7 }))];
    const wallet = await devnet.wallet(await devnet.customer(), { archives });
    await rejects(wallet.balance(), { code: "no_archive" });
  });

  test("leaves a payment to the call that still waits for it, though `resume` has given up", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    await wallet.pay(bill(1n, "first"));
    const calls = await devnet.pausing("validator", [0, 1], async () => {
      const first = wallet.pay(bill(5n));
      await eventually("it is signed", () => wallet.payments.some((it) => it.payment.terms.amount === 5n));
      await rejects(wallet.resume({ signal: AbortSignal.timeout(1) }), { code: "timed_out" });
      return [first, wallet.pay(bill(5n))];
    });
    const [first, second] = await Promise.all(calls);
    notEqual(first?.id, second?.id);
  });

  test("leaves a prepared payment to the `fate` that still waits for it", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    const id = await wallet.prepare(bill(5n));
    const calls = await devnet.pausing("validator", [0, 1], async () => {
      const first = wallet.fate(id);
      await rejects(wallet.resume({ signal: AbortSignal.timeout(1) }), { code: "timed_out" });
      return [first, wallet.pay(bill(5n))];
    });
    notEqual((await Promise.all(calls))[1]?.id, id);
  });

  test("is taken over by its repeat, though `fate` watches the payment", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    await wallet.pay(bill(1n, "first"));
    const calls = await devnet.pausing("validator", [0, 1], async () => {
      const leaving = new AbortController();
      const first = wallet.pay(bill(5n), leaving);
      await eventually("it is signed", () => wallet.payments.length === 2);
      leaving.abort();
      await rejects(first, { name: "AbortError" });
      return [wallet.fate(wallet.payments[1]?.id ?? ""), wallet.pay(bill(5n))];
    });
    const [watched, repeated] = await Promise.all(calls);
    equal(repeated?.id, watched?.id);
  });

  test("says where its bill stands if it times out before its turn", async (t) => {
    const wallet = await devnet.wallet(await devnet.customer(), { archives: [await liar(t, () => {})] });
    const [late, signal] = [{ ...bill(5n, "rent"), expiresAt: 1n }, AbortSignal.timeout(1)];
    await rejects(wallet.pay(late, { signal }), { code: "unknown" });
    await rejects(wallet.prepare(late, { signal }), { code: "unknown" });
    await rejects(wallet.pay({ ...late, reference: "" }, { signal }), { code: "not_signed" });
    await rejects(wallet.refund("ab".repeat(32), {}, { signal }), { code: "unknown" });
  });

  test("gives no bare balance because one archive says that the bank's horizon is a skip's", async (t) => {
    const skipped = { ...EMPTY, horizon: 7, validators: [{ whole_since: 5 }] };
    const archives = await Promise.all([skipped, EMPTY, EMPTY].map((it) => liar(t, says(200, it))));
    const [wallet, real] = [await devnet.wallet(await devnet.customer(), { archives }), fetch];
    t.mock.method(globalThis, "fetch", async (url: string, init: RequestInit) => {
      const answer = await real(url, init);
      return url.endsWith(wallet.account) ? Response.json({ ...(await answer.json()), horizon: 7 }) : answer;
    });
    await rejects(wallet.balance(), { code: "catching_up" });
  });

  for (const [failure, reference] of [
    [Object.assign(new Error("no space"), { code: "ENOSPC" }), "rent"],
    [Object.assign(new Error("no space"), { code: "ENOSPC" }), ""],
    [new TallylineError("in_use", "the journal was moved"), "rent"],
  ] as const)
    test(`is unknown after ${failure.code} at any line, and its repeat pays "${reference}" once`, async () => {
      for (const word of ['"allowance"', '"signed"', '"confirmed"']) {
        const [key, lines] = [await devnet.customer(), [] as string[]];
        const append = async (line: string) => {
          if (line.includes(word)) throw failure;
          lines.push(line);
        };
        const full = await devnet.wallet(key, { journal: { ...inMemory(), append } });
        for (const _ of ["call", "repeat"])
          await rejects(full.pay(bill(5n, reference)), ({ code, retry, cause }: Unknown) => {
            deepEqual([code, retry], ["unknown", true]);
            return (cause.cause ?? cause) === failure;
          });
        await full.close();
        const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
        equal((await wallet.pay(bill(5n, reference))).payment.terms.offset, 0n);
      }
    });

  test("names the payment whose receipt it could not save", async () => {
    const append = async (line: string) => {
      if (line.includes('"confirmed"')) throw new Error("no space");
    };
    const wallet = await devnet.wallet(await devnet.customer(), { journal: { ...inMemory(), append } });
    const id = await wallet.prepare(bill(5n, "rent"));
    await rejects(wallet.fate(id), { code: "unknown", id });
    await rejects(wallet.cancel(id), { code: "unknown", id });
    await rejects(wallet.pay(bill(5n, "rent")), { code: "unknown", id });
    await rejects(wallet.balance(), { code: "not_saved", retry: true });
  });

  test("does not call a bill unpaid on what the archives said long ago", async (t) => {
    let isUp = true;
    const archive = await liar(t, (response) => {
      (isUp ? says(200, EMPTY) : says(502, ""))(response);
    });
    const [{ network }, key] = [devnet, await devnet.customer()];
    const options = { network, key, journal: inMemory(), archives: [archive] };
    const driver = new Driver(options, accountOf(0, key.publicKey));
    t.after(() => driver.stop(undefined));
    await eventually("it has an answer", () => driver.glance(0));
    isUp = false;
    await sleep(3100);
    equal(await driver.glance(0), undefined);
  });

  test("is not taken to be one whose program exited on its receipt", async () => {
    const secret = "07".repeat(32);
    const key = new SecretKey(secret);
    const funds = { payee: accountOf(0, key.publicKey), amount: 100n };
    await devnet.order("PUT", funds.payee);
    await (await devnet.wallet(await devnet.customer())).pay(funds);
    const program = `
      import { readFileSync, writeSync } from "node:fs";
      import { Network, SecretKey, Wallet } from "@tallyline/sdk";
      import { FileJournal } from "@tallyline/sdk/node";
      const [dir, secret, payee] = process.argv.slice(1);
      const network = Network.fromToml(readFileSync(dir + "/network.toml", "utf8"));
      const journal = await FileJournal.open(dir + "/kiosk.journal");
      const wallet = await Wallet.open({ network, key: new SecretKey(secret), bank: 0, journal });
      while (!(await wallet.balance().catch(() => 0n)));
      writeSync(1, (await wallet.pay({ payee, amount: 5n })).id);
      process.exit(0);`;
    const run = () =>
      promisify(execFile)(process.execPath, [
        "--input-type=module",
        "-e",
        program,
        devnet.dir,
        secret,
        payee,
      ]);
    notEqual((await run()).stdout, (await run()).stdout);
  });

  test("counts an archive that has skipped lost history, unless the bank knows of a payment that it lacks", async (t) => {
    const archives = [await liar(t, says(200, { ...EMPTY, horizon: 7, validators: [{ whole_since: 5 }] }))];
    const key = await devnet.customer();
    const tablet = await devnet.wallet(key, { journal: inMemory(), archives });
    equal(await tablet.balance(), 1000n);
    await (await devnet.wallet(key)).pay(bill(5n, "rent"));
    await eventually(
      "the bank has it",
      async () => (await fetchTotals(devnet.network, tablet.account, { fresh: true })).counted,
    );
    await rejects(tablet.balance(), { code: "history_lost" });
    // It signs on points that are spent, and no gateway says so.
    const gateways = [await liar(t, () => {})];
    const laptop = await devnet.wallet(key, { journal: inMemory(), archives, gateways });
    await rejects(laptop.pay(bill(7n, "tea")), { code: "history_lost", retry: false });
    await devnet.order("PUT", `${tablet.account}/frozen`);
    await rejects((await devnet.wallet(key, { journal: inMemory(), archives })).pay(bill(5n, "rent")), {
      code: "unknown",
    });
  });

  test("tells a frozen account that its bill is unpaid, after a skip", async (t) => {
    const key = await devnet.customer();
    await devnet.order("PUT", `${accountOf(0, key.publicKey)}/frozen`);
    const pay = async (page: object) => {
      const archives = [await liar(t, says(200, page))];
      return (await devnet.wallet(key, { journal: inMemory(), archives })).pay(bill(5n, "rent"));
    };
    await eventually("it says so with no skip", () =>
      pay(EMPTY).catch(({ code }) => code === "account_frozen"),
    );
    await eventually("it says so after one", () =>
      pay({ ...EMPTY, horizon: 7, validators: [{ whole_since: 5 }] }).catch(
        ({ code }) => code === "account_frozen",
      ),
    );
  });

  test("names its payment if the wallet is closed meanwhile", async (t) => {
    const options = {
      gateways: [
        await liar(t, (response) =>
          wallet.payments.length > 0 ? void wallet.close() : says(502, "")(response),
        ),
      ],
      archives: [],
    };
    const wallet: Wallet = await devnet.wallet(await devnet.customer(), options);
    await rejects(wallet.pay(bill(5n, "rent")), ({ code, retry, id }: Closed) => {
      deepEqual([code, retry, id], ["closed", true, wallet.payments[0]?.id]);
      return true;
    });
  });

  test("sends no prepared payment once its signal has ended", async () => {
    const [lines, leaving] = [[] as string[], new AbortController()];
    const wallet = await devnet.wallet(await devnet.customer(), { journal: inMemory(lines) });
    await wallet.prepare(bill(5n, "rent"));
    // The signal ends just after the call has last looked at it before its turn.
    leaving.signal.throwIfAborted = () => {
      if (leaving.signal.aborted) throw leaving.signal.reason;
      leaving.abort();
    };
    await rejects(wallet.pay(bill(5n, "rent"), leaving), { name: "AbortError" });
    await wallet.close();
    equal(lines.filter((line) => line.includes('"sent"')).length, 0);
  });

  test("is not paid again if it had no reference, and its program was killed as it answered", async () => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const open = (lines: string[]) => devnet.wallet(key, { journal: inMemory(lines) });
    const wallet = await open(lines);
    const { id } = await wallet.pay(bill(5n));
    const killed = await open([...lines]);
    for (const _ of [1, 2]) await rejects(killed.pay(bill(5n)), { code: "repeated", members: { id } });
    equal((await killed.fate(id)).verdict, "confirmed");
    notEqual((await killed.pay(bill(5n))).id, id);
    await wallet.close();
    notEqual((await (await open(lines)).pay(bill(5n))).id, id);
  });
});
