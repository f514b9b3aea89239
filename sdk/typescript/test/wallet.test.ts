import { deepEqual, equal, notEqual, ok, rejects } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { base64 } from "@scure/base";
import {
  type Account,
  accountOf,
  call,
  type Died,
  decode,
  encode,
  fetchAllowance,
  fromBase64,
  type Journal,
  Network,
  Payment,
  SecretKey,
  Till,
  type Votes,
  verifyFate,
  Wallet,
} from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { post } from "../src/client/http.js";
import { treasuryOf } from "../src/protocol/account.js";
import { paymentId } from "../src/protocol/payment.js";
import { proofFile } from "../src/protocol/proof.js";
import { Devnet, eventually, inMemory, PATIENCE_MS, promisedMs, TALLYLINE } from "./devnet.js";
import { EMPTY, isPayment, liar, says } from "./liar.js";

describe("a wallet on a real network", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  // Open, or its bank would pay everything back.
  let payee: Account;
  before(async () => {
    devnet = await Devnet.start();
    payee = accountOf(0, (await devnet.customer()).publicKey);
  });
  after(() => devnet.stop());
  const gateway = (index: number) => devnet.node("gateway", index).http;
  const bill = (amount: bigint, reference = "") => ({ payee, amount, reference });

  test("refuses a reference or a refund's number of the wrong type, and signs nothing", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    const shop = await devnet.wallet(await devnet.customer());
    const paid = await wallet.pay({ payee: shop.account, amount: 100n, reference: Buffer.from("sofa") });
    for (const reference of [20270117, 17n, true, {}, ["sofa"], new ArrayBuffer(4), null] as never[])
      await rejects(shop.pay({ payee, amount: 5n, reference }), { code: "malformed" });
    for (const number of [null, "1", 1n, 1.5, Number.NaN] as never[])
      await rejects(shop.refund(paid, { amount: 5n, number }), { code: "malformed" });
    equal(shop.payments.length, 0);
  });

  test("learns of an added bank by itself, and signs nothing for one that is not", async (t) => {
    const run = (line: string) =>
      execFileSync(TALLYLINE, line.split(" "), { cwd: devnet.dir, stdio: "ignore" });
    const wallet = await devnet.wallet(await devnet.customer());
    const toWest = { payee: accountOf(2, SecretKey.generate().publicKey), amount: 5n };
    await rejects(wallet.pay(toWest), { code: "unknown_bank" });
    equal(wallet.payments.length, 0);

    run("member init --dir west --name west --bank localhost --one-disk");
    run("amendment propose --network network.toml --add west/public.toml --out draft");
    for (const index of [0, 1, 2, 3, 4]) run(`amendment sign --config config/validator-${index}.toml draft`);
    run("amendment publish --network network.toml draft");
    const { id, proof } = await wallet.pay(toWest);
    const stale = Network.fromToml(readFileSync(`${devnet.dir}/network.toml`, "utf8"));
    equal(stale.findBank(2), undefined);
    equal(verifyFate(stale, id, proof).verdict, "confirmed");

    // With the 2 s that it gives a hung archive made endless, only the other's proof can end the wait.
    const hung = `"${await liar(t, () => {})}"`;
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8");
    const network = Network.fromToml(file.replace(`"${devnet.node("archive", 1).http}"`, hung));
    const other = await devnet.wallet(await devnet.customer(), { network });
    await eventually("the sound archive has the amendment", () =>
      call(devnet.node("archive", 0).http, "/v1/amendments/2").catch(() => null),
    );
    const real = setTimeout;
    t.mock.method(globalThis, "setTimeout", (work: () => void, ms?: number, ...rest: []) =>
      ms === 2000 ? real(work, 2 ** 30).unref() : real(work, ms, ...rest),
    );
    await other.pay(toWest, { signal: AbortSignal.timeout(PATIENCE_MS) });
  });

  test("says when its account is frozen, at its daily limit or under another key, which pays no bill again", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    const order = (method: string, what: string, body?: object) =>
      devnet.order(method, `${wallet.account}/${what}`, body);
    const rent = await wallet.pay(bill(5n, "rent"));
    await order("PUT", "frozen");
    await rejects(wallet.pay(bill(7n, "gas")), { code: "account_frozen" });
    await order("DELETE", "frozen");
    await wallet.pay(bill(7n, "gas"));

    const key = SecretKey.generate();
    const heir = await devnet.wallet(key, { account: wallet.account });
    await rejects(heir.pay(bill(1n, "tea")), { code: "other_key" });
    await order("PUT", "signer", { key: key.publicKey });
    await rejects(wallet.pay(bill(1n, "tea")), { code: "other_key" });
    equal((await heir.pay(bill(5n, "rent"))).id, rent.id);
    await heir.pay(bill(1n, "tea"));
    equal(await heir.balance(), 987n);
    await order("PUT", "daily-limit", { amount: "100" });
    await rejects(heir.pay(bill(500n, "sofa")), { code: "insufficient", message: /daily limit is 1.00 EUR/ });
  });

  test("pays beyond 2^53, and the Rust program and an archive agree", async () => {
    const wallet = await devnet.wallet(await devnet.customer(2n ** 54n));
    const { id, proof } = await wallet.pay(bill(2n ** 53n + 1n));
    equal(await wallet.balance(), 2n ** 54n - 2n ** 53n - 1n);
    writeFileSync(`${devnet.dir}/paid`, proof);
    execFileSync(TALLYLINE, ["verify", "--network", `${devnet.dir}/network.toml`, `${devnet.dir}/paid`]);
    await eventually("an archive has the receipt", async () => {
      const asked = call<{ proof: string }>(devnet.node("archive", 0).http, `/v1/payments/${id}/receipt`);
      const answer = await asked.catch(() => null);
      return answer && verifyFate(devnet.network, id, fromBase64(answer.proof));
    });
  });

  test("has many in flight, and never signs beyond its allowance", async () => {
    // The last two learn that there is no money only when all the others have their votes.
    const wallet = await devnet.wallet(await devnet.customer(200n), { patienceMs: PATIENCE_MS });
    const outcomes = await Promise.allSettled(Array.from({ length: 22 }, () => wallet.pay(bill(10n))));
    const refusals = outcomes.flatMap((outcome) =>
      outcome.status === "rejected" ? [outcome.reason.code] : [],
    );
    deepEqual(refusals, ["insufficient", "insufficient"]);
    equal(wallet.payments.length, 20);
  });

  test("has many bills in flight, and cancels nothing for that", async (t) => {
    // It passes on no bill of 10 until it has all five.
    const held = new Set<string>();
    const gatherer = await liar(t, async (response, body) => {
      if (amountIn(body) === 10n) await eventually("all are in flight", () => held.add(body).size === 5);
      says(200, await passOn(body))(response);
    });
    const wallet = await devnet.wallet(await devnet.customer(), { gateways: [gatherer], archives: [] });
    await wallet.balance();
    await Promise.all(
      [5n, 5n, 10n, 10n, 10n, 10n, 10n].map((amount, at) => wallet.pay(bill(amount, `bill-${at}`))),
    );
    deepEqual([await wallet.balance(), wallet.payments.length], [940n, 7]);
  });

  test("opens the journal in which an earlier release skipped lost history", async (t) => {
    const [sample, folder] = [new URL("../../../upgrade/skipped/", import.meta.url), `${devnet.dir}/skipped`];
    cpSync(new URL("sdk", sample), folder, { recursive: true });
    const read = (name: string) => readFileSync(new URL(name, sample), "utf8");
    const key = new SecretKey(read("wallet/key.toml").match(/secret = "(\w+)"/)?.[1] as string);
    const [network, silent] = [Network.fromToml(read("network.toml")), [await liar(t, says(502, ""))]];
    const journal = await FileJournal.open(`${folder}/w`);
    const wallet = await Wallet.open({ network, key, bank: 0, journal, gateways: silent, archives: [] });
    t.after(() => wallet.close());
    // It had skipped the 200 points below its floor, so it needs no proofs for them.
    await wallet.prepare({ payee: treasuryOf(wallet.account), amount: 1n });
    deepEqual(
      wallet.payments.map(({ payment }) => payment.terms.offset),
      [200n],
    );
  });

  test("learns its balance while it keeps cancelling", async (t) => {
    const [key, bank] = [await devnet.customer(1_000_000n), devnet.node("bank", 0).http];
    const state = await call<object>(bank, `/v1/accounts/${accountOf(0, key.publicKey)}`);
    // It is always three cancels behind, so some unit is always on its way back.
    const laggard = await liar(t, (response) => {
      const cancels = wallet.payments.map((it) => it.payment.terms).filter((it) => it.payee === it.payer);
      const released = cancels.slice(0, -3).reduce((sum, { amount }) => sum + amount, 0n);
      says(200, { ...state, released: String(released) })(response);
    });
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8");
    const network = Network.fromToml(file.replace(`"${bank}"`, `"${laggard}"`));
    const wallet = await devnet.wallet(key, { network, patienceMs: PATIENCE_MS });
    const cancelOne = async () => wallet.cancel(await wallet.prepare(bill(1n)));
    await cancelOne();
    let isKnown = false;
    const keepCancelling = async () => {
      // The wallet can catch up only between two cancels.
      while (!isKnown) await sleep(50).then(cancelOne);
    };
    const balance = Promise.all([wallet.balance(), wallet.reclaim()]).finally(() => {
      isKnown = true;
    });
    await Promise.all([balance, keepCancelling()]);
  });

  test("keeps its highest allowance, and passes on the horizon of a bank that gives a lower one", async (t) => {
    const [key, bank] = [await devnet.customer(), devnet.node("bank", 0).http];
    const account = accountOf(0, key.publicKey);
    const old = await call<object>(bank, `/v1/accounts/${account}`);
    let answer: object = { ...old, horizon: 7 };
    const restored = await liar(t, (response) => says(200, answer)(response));
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8");
    const network = Network.fromToml(file.replace(`"${bank}"`, `"${restored}"`));
    await (await devnet.wallet(await devnet.customer())).pay({ payee: account, amount: 500n });
    const first = await devnet.wallet(key);
    await eventually("it is credited", async () => (await first.balance()) === 1500n);
    await first.close();

    const reopened = await devnet.wallet(key, { network });
    await rejects(reopened.balance(), { code: "catching_up", retry: true, members: { atLeast: 1500n } });
    equal(reopened.horizon, 7n);
    const empty = await devnet.wallet(key, { network, journal: inMemory([]) });
    await rejects(empty.balance(), { code: "catching_up", members: { atLeast: 1000n } });
    equal(empty.horizon, 7n);
    equal((await fetchAllowance(network, account)).horizon, 7n);
    answer = { ...old, horizon: undefined };
    deepEqual([await reopened.balance(), reopened.horizon], [1500n, undefined]);
  });

  test("has its bank poll the archives for a balance or a refusal, and for no payment or sale", async () => {
    const polls = async () => {
      const metrics = await (await fetch(`${devnet.node("bank", 0).http}/metrics`)).text();
      return Number(/^tallyline_bank_polled_reads_total (\d+)$/m.exec(metrics)?.[1]);
    };
    const [key, before] = [await devnet.customer(), await polls()];
    const wallet = await devnet.wallet(key);
    await wallet.pay(bill(100n));
    const till = await Till.open({
      network: devnet.network,
      account: wallet.account,
      journal: inMemory(),
      wallet,
    });
    await till.request({ amount: 5n, reference: "tea" }).finally(() => till.close());
    deepEqual([(await polls()) - before, wallet.horizon], [0, undefined]);
    await rejects(wallet.pay(bill(901n)), { code: "insufficient" });
    const refused = await polls();
    ok(refused > before);
    equal(await wallet.balance(), 900n);
    ok((await polls()) > refused);
  });

  test("refuses nothing for want of a credit that its bank's poll finds", async (t) => {
    const [key, bank] = [await devnet.customer(), devnet.node("bank", 0).http];
    const account = accountOf(0, key.publicKey);
    const old = await call<object>(bank, `/v1/accounts/${account}?fresh=false`);
    await devnet.order("PUT", `${account}/deposits/more`, { amount: "500" });
    const current = await call<object>(bank, `/v1/accounts/${account}`);
    const late = await liar(t, (response) =>
      says(200, response.req.url?.endsWith("fresh=false") ? old : current)(response),
    );
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8");
    const wallet = await devnet.wallet(key, {
      network: Network.fromToml(file.replace(`"${bank}"`, `"${late}"`)),
    });
    await wallet.pay(bill(1500n));
  });

  test("gives a balance under a horizon that spares credits, as while a validator is down", async (t) => {
    const [key, bank] = [await devnet.customer(), devnet.node("bank", 0).http];
    const state = await call<object>(bank, `/v1/accounts/${accountOf(0, key.publicKey)}`);
    const restarted = await liar(t, says(200, { ...state, horizon: 7, horizon_spares_credits: true }));
    const file = readFileSync(`${devnet.dir}/network.toml`, "utf8");
    const network = Network.fromToml(file.replace(`"${bank}"`, `"${restarted}"`));
    const wallet = await devnet.wallet(key, { network });
    deepEqual([await wallet.balance(), wallet.horizon], [1000n, undefined]);
  });

  test("pays one bill once, however often it is asked and across a restart", async () => {
    const [key, lunch] = [await devnet.customer(), bill(100n, "lunch")];
    const wallet = await devnet.wallet(key);
    const [first, second] = await Promise.all([wallet.pay(lunch), wallet.pay(lunch)]);
    await rejects(devnet.wallet(key), { code: "in_use" });
    await wallet.close();
    const reopened = await devnet.wallet(key);
    deepEqual([second.id, (await reopened.pay(lunch)).id], [first.id, first.id]);
    await rejects(reopened.pay({ ...lunch, amount: 101n }), { code: "reference_taken" });
    equal(await reopened.balance(), 900n);
  });

  /** What a real gateway answers to a body that a liar was sent. */
  const passOn = (body: string) =>
    post(gateway(0), "/v1/payments", Buffer.from(body, "latin1")).catch(() => null);

  const amountIn = (body: string) => decode(Payment, Buffer.from(body, "latin1")).terms.amount;

  /** An archive that passes requests on to a real one, when `gate` lets it. */
  const relayed = (t: TestContext, gate: () => Promise<unknown>) =>
    liar(t, async (response, body) => {
      const pass = () =>
        call(devnet.node("archive", 0).http, response.req.url ?? "", {
          body: body ? JSON.parse(body) : undefined,
        });
      await gate()
        .then(pass)
        .then(
          (answer) => says(200, answer),
          () => says(503, { code: "catching_up" }),
        )
        .then((say) => say(response));
    });

  const archived = (id: string) => devnet.archived(id);
  const listsNothing = (t: TestContext) => liar(t, says(200, EMPTY));

  /** A real gateway would fetch a proof of death from the real archives. */
  const withoutProofs = (t: TestContext) =>
    liar(t, async (response, body) => {
      const receipt = await passOn(body);
      (receipt ? says(200, receipt) : says(409, { code: "overlaps" }))(response);
    });

  test("does not pay a bill again from an old copy of its journal, however slow the archive", async (t) => {
    for (const delayMs of [0, 1500]) {
      const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
      const wallet = await devnet.wallet(key);
      await wallet.pay(bill(5n, "tea"));
      const { id } = await wallet.pay(rent);
      await archived(id);
      const archives = [await relayed(t, () => sleep(delayMs))];
      equal((await (await devnet.wallet(key, { journal: inMemory([]), archives })).pay(rent)).id, id);
    }
  });

  test("signs no further bill while its first payment has no votes and no honest archive answers", async (t) => {
    const [key, rent, lines] = [await devnet.customer(), bill(5n, "rent"), [] as string[]];
    const { id } = await (await devnet.wallet(key)).pay(rent);
    for (const archives of [[], [await listsNothing(t)]]) {
      const old = await devnet.wallet(key, {
        journal: inMemory(lines),
        gateways: [await withoutProofs(t)],
        archives,
        patienceMs: 300,
      });
      await old.prepare(bill(5n, "gas"));
      await rejects(old.pay(bill(5n, "gas"), { signal: AbortSignal.timeout(300) }), { code: "timed_out" });
      await rejects(old.pay(rent), { code: "not_signed" });
      await rejects(old.pay(bill(1n), { signal: AbortSignal.timeout(100) }), { code: "not_signed" });
      equal(old.payments.length, 1);
      await old.close();
    }
    await archived(id);
    equal((await (await devnet.wallet(key, { journal: inMemory(lines) })).pay(rent)).id, id);
  });

  /** Begins these bills. A gateway passes on those of 5, and holds the rest. */
  const holdRun = async (t: TestContext, key: SecretKey, bills: ReturnType<typeof bill>[]) => {
    const [held, lines] = [new Set<string>(), [] as string[]];
    const holder = await liar(t, async (response, body) => {
      if (amountIn(body) === 5n) says(200, await passOn(body))(response);
      else held.add(body);
    });
    const wallet = await devnet.wallet(key, { gateways: [holder], archives: [], journal: inMemory(lines) });
    for (const one of bills) wallet.pay(one).catch(() => {});
    const paid = () => wallet.payments.filter(({ state }) => state === "confirmed").length;
    await eventually(
      "two are paid, and the rest are in flight",
      () => paid() === 2 && held.size === bills.length - 2,
    );
    await wallet.close();
    // The owner, the allowance, the checkup, the run and two receipts. A late receipt adds notes of its debt and its time.
    equal(lines.filter((line) => !/"unheard"|"coldMs"|"owed":[1-9]/.test(line)).length, 6);
    return { held, lines };
  };

  test("does not let a payment that a gateway held be confirmed beside an old copy's", async (t) => {
    // From an empty journal, and from just before the run was signed.
    for (const kept of [0, 3]) {
      const key = await devnet.customer();
      const { held, lines } = await holdRun(
        t,
        key,
        [5n, 5n, 500n, 100n].map((amount) => bill(amount)),
      );
      const old = await devnet.wallet(key, { journal: inMemory(lines.slice(0, kept)) });
      await old.pay(bill(100n, "rent"));
      for (const body of held) equal(await passOn(body), null, `after ${kept} lines`);
      equal(await old.balance(), 890n);
    }
  });

  test("pays no bill twice from a copy of its journal from any moment of a run", async (t) => {
    const rent = bill(10n, "rent");
    const copies = Array.from({ length: 7 }, async (_, kept) => {
      const key = await devnet.customer();
      const { held, lines } = await holdRun(t, key, [
        bill(5n, "tea"),
        bill(20n, "gas"),
        bill(5n, "jam"),
        bill(30n, "water"),
        rent,
      ]);
      const old = await devnet.wallet(key, {
        journal: inMemory(lines.slice(0, kept)),
        patienceMs: PATIENCE_MS,
      });
      const { id } = await old.pay(rent);
      await old.resume();
      for (const body of held) {
        const { terms } = decode(Payment, Buffer.from(body, "latin1"));
        if (old.payments.every((it) => it.id !== paymentId(devnet.network, terms)))
          equal(await passOn(body), null);
      }
      const rents = old.payments.filter(
        ({ state, payment }) =>
          state !== "dead" && Buffer.from(payment.terms.reference).toString() === "rent",
      );
      // A copy that has the run finishes it.
      deepEqual([rents.map((it) => it.id), await old.balance()], [[id], kept < 4 ? 980n : 930n]);
    });
    await Promise.all(copies);
  });

  test("pays each bill once, with no error, from two devices that take turns or pay at once", async () => {
    const [key, options] = [await devnet.customer(), { patienceMs: PATIENCE_MS }];
    const devices = await Promise.all(
      [0, 1].map((index) =>
        devnet.wallet(key, { ...options, journal: inMemory(), gateways: [gateway(index)] }),
      ),
    );
    for (let round = 0; round < 8; round++) {
      for (const [index, device] of devices.entries())
        await device.pay(bill(1n + BigInt(index), `turn-${round}-${index}`));
      await Promise.all(devices.map((device) => device.balance()));
      await Promise.all(devices.map((device, index) => device.pay(bill(3n + BigInt(index)))));
      const shared = await Promise.all(devices.map((device) => device.pay(bill(10n, `shared-${round}`))));
      equal(shared[0]?.id, shared[1]?.id);
    }
    await eventually("both show what is left", async () =>
      (await Promise.all(devices.map((device) => device.balance()))).every((it) => it === 840n),
    );
    await devices[0]?.pay(bill(840n));
    await rejects(async () => devices[1]?.pay(bill(1n)), { code: "insufficient" });
  });

  test("ends a payment whose vote its deadline has split, and loses no money by it", async () => {
    for (const frozen of [
      [0, 1, 2],
      [0, 1, 2, 3],
      [0, 1, 2, 3, 4, 5],
    ]) {
      const wallet = await devnet.wallet(await devnet.customer(), { patienceMs: PATIENCE_MS });
      await wallet.pay(bill(100n));
      const { paying } = await devnet.pausing("validator", frozen, async () => {
        const paying = wallet.pay({ ...bill(600n, "taxi"), withinMs: 5000 }).catch((error: Died) => error);
        await sleep(6000);
        return { paying };
      });
      const { id, proof } = await paying;
      const { verdict } = verifyFate(devnet.network, id, proof);
      ok(verdict === "dead" || frozen.length === 3, "too few said yes in time");
      equal(wallet.payments.length, 2, "the bill is not signed again");
      await wallet.pay(bill(verdict === "dead" ? 900n : 300n));
      equal(await wallet.balance(), 0n);
    }
  });

  for (const hours of [-24, 24]) {
    test(`pays once with a clock that is ${hours} hours out`, async (t) => {
      const [wallet, now] = [
        await devnet.wallet(await devnet.customer(), { patienceMs: PATIENCE_MS }),
        Date.now,
      ];
      t.mock.method(Date, "now", () => now() + hours * 3_600_000);
      await wallet.pay(bill(1000n, "rent"));
      const transfers = wallet.payments.filter(({ payment }) => payment.terms.payee === payee);
      deepEqual(
        transfers.map(({ state }) => state),
        ["dead", "confirmed"],
      );
    });
  }

  test("takes a payment with no reference that is repeated after a time-out for the same one", async (t) => {
    for (const after of ["nothing", "its receipt", "a restart"]) {
      let isOpen = false;
      const gate = await liar(t, async (response, body) => {
        await eventually("it may pass", () => isOpen);
        says(200, await passOn(body))(response);
      });
      const [key, options] = [await devnet.customer(), { gateways: [gate], archives: [] }];
      let wallet = await devnet.wallet(key, options);
      await wallet.balance();
      await rejects(wallet.pay(bill(5n), { signal: AbortSignal.timeout(200) }), { code: "timed_out" });
      if (after === "a restart") wallet = await wallet.close().then(() => devnet.wallet(key, options));
      isOpen = true;
      if (after === "its receipt")
        await eventually("it is paid", () => wallet.payments[0]?.state === "confirmed");
      equal((await wallet.pay(bill(5n))).id, wallet.payments[0]?.id, after);
      await wallet.pay(bill(5n));
      equal(await wallet.balance(), 990n, after);
    }
  });

  for (const between of ["`resume`", "a repeat that is given up"])
    test(`knows the repeat of a payment with no reference after ${between}`, async (t) => {
      let isOpen = false;
      const leaving = new AbortController();
      const gate = await liar(t, async (response, body) => {
        leaving.abort();
        await eventually("it may pass", () => isOpen);
        says(200, await passOn(body))(response);
      });
      const [key, options] = [await devnet.customer(), { gateways: [gate], archives: [] }];
      const lines: string[] = [];
      let onWrite = async () => {};
      const journal: Journal = {
        read: async () => [...lines],
        append: (line) => onWrite().then(() => void lines.push(line)),
        close: async () => {},
      };
      let wallet = await devnet.wallet(key, { ...options, journal });
      await wallet.balance();
      await rejects(wallet.pay(bill(5n), leaving), { name: "AbortError" });
      if (between === "`resume`") {
        wallet = await wallet.close().then(() => devnet.wallet(key, { ...options, journal }));
        isOpen = true;
        await wallet.resume();
      } else {
        isOpen = true;
        await eventually("it is paid", () => wallet.payments[0]?.state === "confirmed");
        // The journal stalls on another bill's line until the repeat has been given up.
        let goOn: (() => void) | undefined;
        onWrite = () => new Promise((resolve) => (goOn = resolve));
        const other = wallet.prepare(bill(1n, "other"));
        await eventually("the journal stalls", () => goOn !== undefined);
        const signal = AbortSignal.timeout(200);
        const repeat = rejects(wallet.pay(bill(5n), { signal }));
        await eventually("its time is up", () => signal.aborted);
        onWrite = async () => {};
        goOn?.();
        await repeat;
        await wallet.fate(await other);
      }
      // Only one call is the repeat.
      const both = await Promise.all([wallet.pay(bill(5n)), wallet.pay(bill(5n))]);
      equal(both.filter(({ id }) => id === wallet.payments[0]?.id).length, 1);
      notEqual((await wallet.pay(bill(5n))).id, wallet.payments[0]?.id);
    });

  /** A dead payment's own votes and a cancel's add up to a quorum. */
  const releaseOf = (payment: Payment, cancel: Payment) => {
    const voids = [
      {
        endorsement: devnet.hiddenVotes(payment, [0]),
        rivals: [devnet.hiddenVotes(cancel, [1, 2, 3, 4, 5])],
        noes: [],
      },
      { endorsement: devnet.hiddenVotes(cancel, [1, 2, 3, 4]), rivals: [], noes: [] },
    ];
    return base64.encode(proofFile(devnet.network, { kind: "release", voids }));
  };
  const receiptOf = (payment: Payment) =>
    proofFile(devnet.network, { kind: "receipt", receipt: devnet.hiddenVotes(payment, [0, 1, 2, 3, 4]) });
  const confirmingSevens = (t: TestContext) =>
    liar(t, (response, body) => {
      const receipt = receiptOf(decode(Payment, Buffer.from(body, "latin1")));
      says(200, amountIn(body) === 7n ? receipt : null)(response);
    });

  test("finds a release below a receipt that it already has", async (t) => {
    const archive = await liar(t, (response) => {
      const [lost, paid, cancel] = wallet.payments.map((it) => it.payment);
      const proofs = lost && paid && cancel ? [releaseOf(lost, cancel), base64.encode(receiptOf(paid))] : [];
      says(200, { ...EMPTY, proofs })(response);
    });
    const options = { gateways: [await confirmingSevens(t)], archives: [archive], patienceMs: PATIENCE_MS };
    const wallet = await devnet.wallet(await devnet.customer(), options);
    await wallet.balance();
    const paying = rejects(wallet.pay(bill(400n, "rent")), { code: "dead" });
    await wallet.pay(bill(7n, "gas"));
    const signal = AbortSignal.timeout(PATIENCE_MS);
    equal((await wallet.cancel(wallet.payments[0]?.id ?? "", { signal })).verdict, "dead");
    await paying;
  });

  test("hands its bank and the archives a release whose votes only a liar has", async (t) => {
    const [key, lines, { network }] = [await devnet.customer(), [] as string[], devnet];
    const release = () => releaseOf(...(wallet.payments.map((it) => it.payment) as [Payment, Payment]));
    const archive = await liar(t, (response) => says(200, { ...EMPTY, proofs: [release()] })(response));
    // The second cancel gets a receipt.
    const gateway = await confirmingSevens(t);
    const options = { gateways: [gateway], patienceMs: PATIENCE_MS };
    const wallet = await devnet.wallet(key, { ...options, archives: [archive], journal: inMemory(lines) });
    for (const amount of [400n, 7n])
      equal((await wallet.cancel(await wallet.prepare(bill(amount)))).verdict, "dead");
    await rejects(wallet.fate(wallet.payments[1]?.id ?? ""), { code: "released" });
    await wallet.close();

    const offered: string[] = [];
    const blind = await liar(t, (response, body) => {
      offered.push(`${response.req.url} ${body}`);
      says(200, { ...EMPTY, state: "confirmed" })(response);
    });
    await (await devnet.wallet(key, { ...options, archives: [blind], journal: inMemory(lines) })).reclaim();
    equal((await fetchAllowance(network, wallet.account)).limit, 1407n);
    await eventually("the archive has it", () =>
      offered.includes(`/v1/releases ${JSON.stringify({ proof: release() })}`),
    );
  });

  test("hands in its receipts again if its bank counts a daily limit without them", async (t) => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    // At first it claims to have the payment, which is in no log.
    let hasLostIt = false;
    const archive = await liar(t, async (response, body) => {
      const { url = "", method = "GET" } = response.req;
      if (isPayment(response)) return says(503, { code: "catching_up" })(response);
      if (!hasLostIt) return says(200, { ...EMPTY, state: "confirmed" })(response);
      const request = method === "POST" ? { body: JSON.parse(body) } : {};
      says(200, await call(devnet.node("archive", 0).http, url, request).catch(() => EMPTY))(response);
    });
    const options = { gateways: [await confirmingSevens(t)], archives: [archive], patienceMs: PATIENCE_MS };
    await devnet.order("PUT", `${accountOf(0, key.publicKey)}/daily-limit`, { amount: "10" });
    const wallet = await devnet.wallet(key, { ...options, journal: inMemory(lines) });
    await wallet.pay(bill(7n, "gas"));
    await eventually("it has noted the offer", () => lines.some((line) => line.includes('"done":1')));
    hasLostIt = true;
    await rejects(wallet.pay(bill(50n, "sofa")), { code: "insufficient" });
    const books = () => call<{ paid: string }>(devnet.node("bank", 0).http, `/v1/accounts/${wallet.account}`);
    await eventually("its bank counts the payment", async () => (await books()).paid === "7");
  });

  test("gets its money back though a gateway keeps its cancel's receipt", async (t) => {
    const keeper = await liar(t, (_, body) => passOn(body));
    const wallet = await devnet.wallet(await devnet.customer(), {
      gateways: [keeper],
      patienceMs: PATIENCE_MS,
    });
    equal((await wallet.cancel(await wallet.prepare(bill(400n)))).verdict, "dead");
    await wallet.pay(bill(1000n));
  });

  test("opens without a sweep once a burst has ended", async () => {
    const key = await devnet.customer();
    const wallet = await devnet.wallet(key, { archives: [] });
    await Promise.all(Array.from({ length: 5 }, () => wallet.pay(bill(10n))));
    await wallet.close();
    const reopened = await devnet.wallet(key);
    deepEqual([await reopened.balance(), reopened.payments.length], [950n, 5]);
  });

  test("pays nothing twice after a restore from an archive that lists nothing", async (t) => {
    const [key, lines, rent] = [await devnet.customer(), [] as string[], bill(900n, "rent")];
    const { id } = await (await devnet.wallet(key)).pay(rent);
    await archived(id);
    const archives = [await listsNothing(t), "http://127.0.0.1:1", "http://127.0.0.1:1/"];
    const misled = await devnet.wallet(key, {
      journal: inMemory(lines),
      gateways: [await withoutProofs(t)],
      archives,
    });
    for (const ask of [() => misled.restore(), () => misled.balance()])
      await rejects(ask, { code: "no_archive" });
    await rejects(misled.pay(rent, { signal: AbortSignal.timeout(1000) }), { code: /timed_out|not_signed/ });
    await misled.close();
    archives[2] = devnet.node("archive", 0).http;
    const wallet = await devnet.wallet(key, { journal: inMemory(lines), archives });
    deepEqual([await wallet.balance(), (await wallet.pay(rent)).id], [100n, id]);
  });

  test("shows no balance from a snapshot unless the archives answer", async () => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
    await wallet.pay(bill(100n));
    const snapshot = [...lines];
    await archived((await wallet.pay(bill(800n))).id);
    const alone = await devnet.wallet(key, {
      journal: inMemory([...snapshot]),
      archives: ["http://127.0.0.1:1"],
    });
    await rejects(alone.balance(), { code: "no_archive" });
    equal(await (await devnet.wallet(key, { journal: inMemory(snapshot) })).balance(), 100n);
  });

  test("shows no spent money from an empty journal, and loses none that was never sent", async (t) => {
    const key = await devnet.customer();
    const loser = await liar(
      t,
      async (response, body) => amountIn(body) === 900n || says(200, await passOn(body))(response),
    );
    const wallet = await devnet.wallet(key, { gateways: [loser], archives: [] });
    await wallet.balance();
    const paying = [bill(1n), bill(1n), bill(900n), bill(8n)].map((one) => wallet.pay(one).catch(() => null));
    for (const index of [0, 1, 3]) await archived((await paying[index])?.id ?? "");
    await wallet.close();
    const alone = await devnet.wallet(key, { journal: inMemory([]), archives: ["http://127.0.0.1:1"] });
    await rejects(alone.balance(), { code: "no_archive" });
    const restored = await devnet.wallet(key, { journal: inMemory([]) });
    equal(await restored.balance(), 990n);
    await restored.pay(bill(990n));
  });

  test("reads a history that takes longer to verify than an archive may take to answer", async (t) => {
    const key = await devnet.customer();
    const wallet = await devnet.wallet(key);
    // One by one, so that no two share their votes.
    for (let count = 0; count < 8; count++) await archived((await wallet.pay(bill(5n))).id);
    // A slow phone may take this long over a receipt of 150 validators.
    const confirmed = devnet.network.quorum.confirmed.bind(devnet.network.quorum);
    t.mock.method(devnet.network.quorum, "confirmed", (votes: Votes) => {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
      return confirmed(votes);
    });
    equal(await (await devnet.wallet(key, { journal: inMemory() })).balance(), 960n);
  });

  test("gives up on an archive that repeats itself", async (t) => {
    const key = await devnet.customer();
    const { id, payment } = await (await devnet.wallet(key)).pay(bill(5n));
    await archived(id);
    let pages = 0;
    const page = {
      ...EMPTY,
      payments: [{ payment: base64.encode(encode(Payment, payment)), votes: 6 }],
      next: "more",
    };
    const repeater = await liar(t, (response) => {
      pages += Number(response.req.url?.includes("direction"));
      says(200, page)(response);
    });
    const archives = [repeater, devnet.node("archive", 0).http];
    // No majority can end this poll, so only the wallet's own guard stops the reading.
    const unsure = await devnet.wallet(key, { journal: inMemory([]), archives });
    await rejects(unsure.balance(), { code: "no_archive" });
    ok(pages <= 8, `it read ${pages} pages`);
    deepEqual(
      unsure.payments.map((it) => [it.id, it.state]),
      [[id, "confirmed"]],
    );
    const most = [...archives, devnet.node("archive", 1).http];
    equal(await (await devnet.wallet(key, { journal: inMemory([]), archives: most })).balance(), 995n);
  });

  test("cancels a payment that was only prepared with no archive, and shows it to nobody", async (t) => {
    const shown: string[] = [];
    const spy = await liar(t, (response, body) => {
      const inJson = () => Buffer.from(JSON.parse(body || "{}").payment ?? "", "base64").toString("latin1");
      shown.push(isPayment(response) ? body : inJson());
      says(404, { code: "unknown_payment" })(response);
    });
    const slow = await liar(t, async (response, body) => {
      shown.push(body);
      await eventually("the archive has been asked about both", () => shown.length > 4);
      says(200, await passOn(body))(response);
    });
    const wallet = await devnet.wallet(await devnet.customer(), {
      gateways: [slow],
      archives: [spy],
      patienceMs: 200,
    });
    const id = await wallet.prepare(bill(5n, "secret"));
    await rejects(wallet.pay(bill(1n)), { code: "not_signed" });
    equal((await wallet.cancel(id)).verdict, "dead");
    ok(!shown.join("").includes("secret"));
  });

  test("pays while any or all archives are frozen, without sitting out a request's 3 s", async () => {
    for (const frozen of [[0], [0, 1, 2]]) {
      const wallet = await devnet.wallet(await devnet.customer());
      await devnet.pausing("archive", frozen, () =>
        wallet.pay(bill(5n, "tea"), { signal: AbortSignal.timeout(2900) }),
      );
    }
  });

  test("gives an archive its receipts once that is back", async (t) => {
    const key = await devnet.customer();
    const wallet = await devnet.wallet(key, { archives: [] });
    const { proof } = await wallet.pay(bill(5n));
    await wallet.close();
    let offered = "";
    const blind = await liar(t, (response, body) => {
      offered ||= body;
      says(200, { state: body ? "confirmed" : "pending" })(response);
    });
    await devnet.wallet(key, { archives: [blind] });
    await eventually("it has the receipt", () => offered.includes(base64.encode(proof)));
  });

  test("offers an archive its receipt before it has closed", async (t) => {
    let offered = "";
    const blind = await liar(t, (response, body) => {
      offered += body;
      says(200, { state: body ? "confirmed" : "pending" })(response);
    });
    const key = await devnet.customer();
    // On a machine that is too slow for the wallet's patience, it tries again with another payment.
    await eventually("it has a receipt by the end of `close`", async () => {
      const wallet = await devnet.wallet(key, { archives: [blind] });
      const { proof } = await wallet.pay(bill(1n));
      await wallet.close();
      return offered.includes(base64.encode(proof));
    });
  });

  test("sends nothing that it could not save", async (t) => {
    const sent: string[] = [];
    const journal: Journal = {
      read: async () => [],
      append: () => Promise.reject(new Error("full")),
      close: async () => {},
    };
    const spy = await liar(t, (response, body) => response.end(void sent.push(body)));
    const wallet = await devnet.wallet(await devnet.customer(), {
      journal,
      gateways: [spy],
      archives: [spy],
    });
    const lunch = bill(1n, "lunch");
    for (const attempt of [() => wallet.pay(lunch), () => wallet.pay(lunch), () => wallet.resume()]) {
      await rejects(attempt, /full/);
    }
    deepEqual(sent, []);
  });

  test("waits without a quorum, and finishes the same payment after a restart", async () => {
    const key = await devnet.customer();
    const wallet = await devnet.wallet(key);
    const id = await wallet.prepare(bill(5n));
    await devnet.pausing("validator", [0, 1], async () => {
      await rejects(wallet.fate(id, { signal: AbortSignal.timeout(1000) }), {
        code: "timed_out",
        id,
        retry: true,
      });
      await wallet.close();
    });
    const fates = await (await devnet.wallet(key)).resume();
    deepEqual(
      fates.map(({ id, verdict }) => [id, verdict]),
      [[id, "confirmed"]],
    );
  });

  test("hedges past a frozen gateway without waiting for it to fail", async () => {
    const failed: string[] = [];
    const options = {
      gateways: [gateway(0), gateway(1)],
      onSetback: (server: string) => failed.push(server),
    };
    const wallet = await devnet.wallet(await devnet.customer(), options);
    await devnet.pausing("gateway", [0], () => wallet.pay(bill(5n)));
    ok(!failed.includes(gateway(0)));
  });

  test("pays a bill and a run through an archive while every gateway is frozen", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    await devnet.pausing("gateway", [...devnet.network.gateways.keys()], async () => {
      for (const count of [1, 20]) {
        const bills = Array.from({ length: count }, (_, at) => bill(1n, `bill ${at} of ${count}`));
        const signal = AbortSignal.timeout(promisedMs(1000));
        await Promise.all(bills.map((it) => wallet.pay(it, { signal })));
      }
    });
    equal(await wallet.balance(), 979n);
  });

  test("catches up with another device within the shortest deadline", async () => {
    const key = await devnet.customer();
    const [phone, tablet] = [await devnet.wallet(key), await devnet.wallet(key, { journal: inMemory() })];
    await tablet.pay(bill(30n, "gas"));
    await phone.pay({ ...bill(10n, "rent"), withinMs: 5000 });
    equal(await phone.balance(), 960n);
  });

  test("fails over past gateways that are down or lie", async (t) => {
    const other = (await (await devnet.wallet(await devnet.customer())).pay(bill(5n))).proof;
    const lies = [
      says(200, other),
      says(200, null),
      says(200, new Uint8Array(5 << 20)),
      says(409, { code: "dead", proof: base64.encode(other) }),
      says(409, { code: "too_many_holes", holes: 7 }),
      says(422, { code: "invalid_payment", retry: false }),
    ];
    const bad = ["http://127.0.0.1:1", ...(await Promise.all(lies.map((lie) => liar(t, lie))))];
    const setbacks = new Set<string>();
    const onSetback = (server: string, error: unknown) =>
      /abort/i.test(String(error)) || setbacks.add(server);
    const honest = await liar(t, async (response, body) => {
      await eventually("none was merely waited out", () => bad.every((server) => setbacks.has(server)));
      says(200, await passOn(body))(response);
    });
    const wallet = await devnet.wallet(await devnet.customer(), { gateways: [...bad, honest], onSetback });
    equal((await wallet.pay(bill(7n))).payment.terms.amount, 7n);
  });

  test("calls a copy a first attempt until some gateway has refused one", async (t) => {
    const attempts: unknown[] = [];
    const noting = (answer: (response: ServerResponse) => unknown) =>
      liar(t, (response) => {
        attempts.push(response.req.url?.split(/[=&]/)[1]);
        answer(response);
      });
    const [breaks, busy] = [(response: ServerResponse) => response.destroy(), says(503, { code: "busy" })];
    const liars = await Promise.all([breaks, busy, breaks, busy].map(noting));
    const gateways = ["http://127.0.0.1:1", ...liars, gateway(0)];
    t.mock.method(performance, "now", () => 0);
    await (await devnet.wallet(await devnet.customer(), { gateways })).pay(bill(5n));
    deepEqual(attempts.slice(0, 4), ["first", "first", "retry", "retry"]);
  });

  test("gets the receipt from an archive when a gateway keeps it", async (t) => {
    const driver = await liar(t, (_, body) => passOn(body));
    await (await devnet.wallet(await devnet.customer(), { gateways: [driver] })).pay(bill(5n));
  });

  test("fills a hole with a cancel, through the gateway that named it", async (t) => {
    const [key, lines, offers]: [SecretKey, string[], bigint[]] = [await devnet.customer(), [], []];
    await (await devnet.wallet(key, { journal: inMemory(lines) })).pay(bill(5n));
    const picky = await liar(t, async (response, body) => {
      const { terms } = decode(Payment, Buffer.from(body, "latin1"));
      if (terms.payee === terms.payer) offers.push(terms.amount);
      if (offers.includes(5n)) return says(200, await passOn(body))(response);
      says(409, { code: "too_many_holes", holes: [{ start: "0", end: "5" }] })(response);
    });
    const gateways = ["http://127.0.0.1:1", picky];
    const wallet = await devnet.wallet(key, { journal: inMemory([...lines]), gateways });
    await wallet.pay(bill(6n), { signal: AbortSignal.timeout(PATIENCE_MS) });
    equal(await wallet.balance(), 989n);
  });

  test("signs nothing for a caller who has given up", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    await wallet.balance();
    await rejects(wallet.pay(bill(5n), { signal: AbortSignal.abort() }), { name: "AbortError" });
    equal(wallet.payments.length, 0);
  });

  test("lets no prepared payment go for a caller who has given up, or once it is closed", async () => {
    const lines: string[] = [];
    const wallet = await devnet.wallet(await devnet.customer(), { journal: inMemory(lines) });
    const id = await wallet.prepare(bill(5n, "rent"));
    await rejects(wallet.pay(bill(5n, "rent"), { signal: AbortSignal.abort() }), { name: "AbortError" });
    await wallet.close();
    await rejects(wallet.fate(id), { code: "closed" });
    equal(lines.filter((line) => line.includes('"sent"')).length, 0);
  });

  test("tells whoever waits for a payment that it has been closed", async (t) => {
    let isSent = false;
    const gateways = [await liar(t, () => (isSent = true))];
    const wallet = await devnet.wallet(await devnet.customer(), { gateways });
    const paying = rejects(wallet.pay(bill(5n)), { code: "closed" });
    await eventually("it has been sent", () => isSent);
    await Promise.all([paying, wallet.close()]);
  });

  test("is restored from a backup with a prepared payment that was sent later, and does not send it", async (t) => {
    const [key, lines, offers]: [SecretKey, string[], bigint[]] = [await devnet.customer(), [], []];
    const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
    const id = await wallet.prepare(bill(400n));
    const kept = [...lines];
    await wallet.fate(id);
    await Promise.all([archived(id), wallet.close()]);
    const noting = await liar(t, async (response, body) => {
      offers.push(amountIn(body));
      says(200, await passOn(body))(response);
    });
    const old = await devnet.wallet(key, { journal: inMemory(kept), gateways: [noting] });
    await eventually("it is restored", () =>
      old.restore().then(
        () => true,
        () => false,
      ),
    );
    deepEqual(
      [old.payments[0]?.state, await old.balance(), offers.includes(400n)],
      ["confirmed", 600n, false],
    );
  });

  test("cancels, gets the money back, and may then pay the bill anew", async () => {
    const [wallet, lunch] = [await devnet.wallet(await devnet.customer()), bill(600n, "lunch")];
    const id = await wallet.prepare(lunch);
    equal((await wallet.cancel(id)).verdict, "dead");
    await eventually("the bank releases", async () => (await wallet.balance()) === 1000n);
    const paid = await wallet.pay(lunch);
    notEqual(paid.id, id);
    equal((await wallet.cancel(paid.id)).verdict, "confirmed");
    equal(await wallet.balance(), 400n);
  });

  test("cancels a payment that is on its way, and whoever waits for it hears so", async (t) => {
    let lost: string | undefined;
    const leaky = await liar(t, async (response, body) => {
      lost ??= body;
      if (body === lost) return says(503, { code: "busy", retry: true })(response);
      says(200, await passOn(body))(response);
    });
    const wallet = await devnet.wallet(await devnet.customer(), { gateways: [leaky] });
    const paying = rejects(wallet.pay(bill(5n)), { code: "dead" });
    await eventually("it has been sent", () => lost);
    equal((await wallet.cancel(wallet.payments[0]?.id ?? "")).verdict, "dead");
    await paying;
  });

  test("keeps a payment that a gateway and an archive call dead with no proof", async (t) => {
    const [key, lunch] = [await devnet.customer(), bill(5n, "lunch")];
    const gateways = [await liar(t, says(409, { code: "overlaps" }))];
    const wallet = await devnet.wallet(key, {
      gateways,
      archives: [await liar(t, says(200, { state: "dead" }))],
    });
    await wallet.prepare(lunch);
    await rejects(wallet.pay(lunch, { signal: AbortSignal.timeout(2000) }), {
      code: "timed_out",
      retry: true,
    });
    equal(wallet.payments.length, 1);
    await wallet.close();
    equal((await (await devnet.wallet(key)).pay(lunch)).id, wallet.payments[0]?.id);
  });

  test("learns from a proof of death that its key was used elsewhere, and pays all the same", async () => {
    const [key, lunch] = [await devnet.customer(), bill(300n, "lunch")];
    await (await devnet.wallet(key)).pay(bill(100n));
    const twin = await devnet.wallet(key, { journal: await devnet.journal("twin") });
    await twin.pay(lunch);
    equal(await twin.balance(), 600n);
  });

  test("answers with the first payment when it has signed a paid bill again", async () => {
    const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
    const { id } = await (await devnet.wallet(key)).pay(rent);
    const old = await devnet.wallet(key, { journal: await devnet.journal("older") });
    equal((await old.pay(rent)).id, id);
  });

  test("refuses no bill for a payment that was cancelled while it was behind", async () => {
    const [key, lines]: [SecretKey, string[]] = [await devnet.customer(), []];
    const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
    const wrong = await wallet.prepare(bill(900n, "rent"));
    const kept = [...lines];
    await wallet.cancel(wrong);
    const { id } = await wallet.pay(bill(90n, "rent"));
    await Promise.all([archived(id), wallet.close()]);
    const old = await devnet.wallet(key, { journal: inMemory(kept), patienceMs: PATIENCE_MS });
    const [, paid] = await Promise.all([old.restore(), old.pay(bill(90n, "rent"))]);
    equal(paid.id, id);
  });

  test("refuses no bill for a payment that it is cancelling", async () => {
    const wallet = await devnet.wallet(await devnet.customer(), { patienceMs: PATIENCE_MS });
    const wrong = await wallet.prepare(bill(900n, "rent"));
    const [fate, paid] = await Promise.all([wallet.cancel(wrong), wallet.pay(bill(90n, "rent"))]);
    deepEqual([fate.verdict, paid.payment.terms.amount], ["dead", 90n]);
  });

  test("gives no balance that lacks a cancel which has no votes yet", async (t) => {
    let gate: Promise<unknown> = Promise.resolve();
    const slow = await liar(t, async (response, body) => {
      await gate;
      says(200, await passOn(body))(response);
    });
    const options = { gateways: [slow], patienceMs: PATIENCE_MS };
    const wallet = await devnet.wallet(await devnet.customer(), options);
    const id = await wallet.prepare(bill(900n));
    gate = sleep(2000);
    const [fate, balance] = await Promise.all([wallet.cancel(id), wallet.balance()]);
    deepEqual([fate.verdict, balance], ["dead", 1000n]);
  });

  test("signs nothing to show the balance of a second device", async () => {
    const key = await devnet.customer();
    const [phone, tablet] = [await devnet.wallet(key), await devnet.wallet(key, { journal: inMemory([]) })];
    for (const left of [900n, 800n]) {
      await archived((await phone.pay(bill(100n))).id);
      equal(await tablet.balance(), left);
    }
    deepEqual(
      tablet.payments.map(({ id }) => id),
      phone.payments.map(({ id }) => id),
    );
  });

  test("takes an address and an id as they were pasted, and pays that bill once", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    const { id } = await wallet.pay(bill(5n, "rent"));
    equal((await wallet.pay({ ...bill(5n, "rent"), payee: ` ${payee.toUpperCase()}\r\n` })).id, id);
    equal((await wallet.fate(`${id.toUpperCase()}\n`)).id, id);
    await rejects(wallet.pay({ payee: `${wallet.account} `, amount: 1n }), { code: "to_self" });
  });

  test("is restored from its key alone", async () => {
    const [key, lunch] = [await devnet.customer(), bill(100n, "lunch")];
    const paid = await (await devnet.wallet(key)).pay(lunch);
    const restored = await devnet.wallet(key, { journal: await devnet.journal("restored") });
    await restored.restore();
    equal((await restored.pay(lunch)).id, paid.id);
    await restored.pay(bill(1n));
    equal(await restored.balance(), 899n);
  });
});
