import { deepEqual, equal, notEqual, ok, rejects } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { base64 } from "@scure/base";
import {
  type Account,
  accountOf,
  call,
  fromBase64,
  type Journal,
  Network,
  SecretKey,
  verifyFate,
} from "@tallyline/sdk";
import { post } from "../src/client/http.js";
import { Devnet, eventually, PATIENCE_MS, TALLYLINE } from "./devnet.js";
import { liar, says } from "./liar.js";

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

  test("learns of an added bank by itself, and signs nothing for one that is not", async () => {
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
  });

  test("pays beyond 2^53, and the Rust program and an archive agree", async () => {
    const wallet = await devnet.wallet(await devnet.customer(2n ** 60n));
    const { id, proof } = await wallet.pay(bill(2n ** 53n + 1n));
    equal(await wallet.balance(), 2n ** 60n - 2n ** 53n - 1n);
    writeFileSync(`${devnet.dir}/paid`, proof);
    execFileSync(TALLYLINE, ["verify", "--network", `${devnet.dir}/network.toml`, `${devnet.dir}/paid`]);
    await eventually("an archive has the receipt", async () => {
      const asked = call<{ proof: string }>(devnet.node("archive", 0).http, `/v1/payments/${id}/receipt`);
      const answer = await asked.catch(() => null);
      return answer && verifyFate(devnet.network, id, fromBase64(answer.proof));
    });
  });

  test("has many in flight, and never signs beyond its allowance", async () => {
    const wallet = await devnet.wallet(await devnet.customer(200n));
    const outcomes = await Promise.allSettled(Array.from({ length: 22 }, () => wallet.pay(bill(10n))));
    const refusals = outcomes.flatMap((outcome) =>
      outcome.status === "rejected" ? [outcome.reason.code] : [],
    );
    deepEqual(refusals, ["insufficient", "insufficient"]);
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

  test("does not pay a bill again from an old copy of its journal", async () => {
    const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
    const wallet = await devnet.wallet(key);
    // Never sent, so the copy's next range is free, and no rival would give the game away.
    await wallet.prepare(bill(5n));
    const { id } = await wallet.pay(rent);
    for (const index of [0, 1]) {
      const ask = () => call(devnet.node("archive", index).http, `/v1/payments/${id}`).catch(() => null);
      await eventually("the archive has it", ask);
    }
    const journal = await devnet.journal(`${key.publicKey}-old`);
    const old = await devnet.wallet(key, { journal, archivePatienceMs: PATIENCE_MS });
    equal((await old.pay(rent)).id, id);
  });

  /** What a real gateway answers to a body that a liar was sent. */
  const passOn = (body: string) =>
    post(gateway(0), "/v1/payments", Buffer.from(body, "latin1")).catch(() => null);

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

  /** Pays the rent high on the line, so that an old copy's next ranges are free. */
  async function rentPaidSince() {
    const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
    const wallet = await devnet.wallet(key);
    await wallet.prepare(bill(100n));
    const { id } = await wallet.pay(rent);
    await eventually("the archive has it", () =>
      call(devnet.node("archive", 0).http, `/v1/payments/${id}`).catch(() => null),
    );
    const old = async (archive: string) =>
      devnet.wallet(key, { journal: await devnet.journal(`${key.publicKey}-old`), archives: [archive] });
    return { rent, id, old };
  }

  test("waits for a slow archive before it pays a bill", async (t) => {
    const { rent, id, old } = await rentPaidSince();
    equal((await (await old(await relayed(t, () => sleep(600)))).pay(rent)).id, id);
  });

  test("lets no bill pass the first payment of an old journal", async (t) => {
    const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
    const { id } = await (await devnet.wallet(key)).pay(rent);
    await eventually("the archive has it", () =>
      call(devnet.node("archive", 0).http, `/v1/payments/${id}`).catch(() => null),
    );
    // Too slow for the first question, and the second bill's range would be free.
    const archives = [await relayed(t, () => sleep(1500))];
    const old = await devnet.wallet(key, { journal: await devnet.journal("passed"), archives });
    await old.prepare(bill(5n, "tea"));
    equal((await old.pay(rent)).id, id);
  });

  test("signs no further bill while its first payment is refused and no archive answers", async () => {
    const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
    await (await devnet.wallet(key)).pay(rent);
    const old = await devnet.wallet(key, { journal: await devnet.journal("refused") });
    await devnet.pausing("archive", [0, 1], async () => {
      await rejects(old.pay(bill(10n, "gas"), { signal: AbortSignal.timeout(3000) }), { code: "timed_out" });
      await rejects(old.pay(rent), { code: "no_archive" });
    });
    equal(old.payments.length, 1);
  });

  test("pays while any or all archives are frozen, without sitting out a request's 3 s", async () => {
    for (const frozen of [[0], [0, 1]]) {
      const wallet = await devnet.wallet(await devnet.customer());
      await devnet.pausing("archive", frozen, () =>
        wallet.pay(bill(5n, "tea"), { signal: AbortSignal.timeout(2900) }),
      );
    }
  });

  test("pays on with no archive, and finds the bills under those payments later", async (t) => {
    for (const reopens of [false, true]) {
      const { rent, id, old } = await rentPaidSince();
      let isUp = false;
      const archive = await relayed(t, async () => ok(isUp, "the archive is down"));
      let wallet = await old(archive);
      await wallet.pay(bill(5n, "tea"));
      await wallet.prepare(bill(200n));
      await Promise.all(Array.from({ length: 10 }, () => wallet.pay(bill(1n))));
      isUp = true;
      if (reopens) wallet = await wallet.close().then(() => old(archive));
      equal((await wallet.pay(rent)).id, id);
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

  test("sends nothing that it could not save", async (t) => {
    const sent: string[] = [];
    const journal: Journal = {
      read: async () => [],
      append: () => Promise.reject(new Error("full")),
      close: async () => {},
    };
    const spy = await liar(t, (response, body) => response.end(void sent.push(body)));
    const tryToPay = async (options: { archivePatienceMs?: number }) => {
      const key = await devnet.customer();
      const wallet = await devnet.wallet(key, { journal, gateways: [spy], archives: [spy], ...options });
      const lunch = bill(1n, "lunch");
      for (const attempt of [() => wallet.pay(lunch), () => wallet.pay(lunch), () => wallet.resume()]) {
        await rejects(attempt, /full/);
      }
    };
    await tryToPay({ archivePatienceMs: 0 });
    deepEqual(sent, []);
    // By default it first asks the archives a question, which has no body.
    await tryToPay({});
    equal(sent.join(""), "");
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
    const gateways = [
      "http://127.0.0.1:1",
      ...(await Promise.all(lies.map((lie) => liar(t, lie)))),
      gateway(0),
    ];
    const setbacks = new Set<string>();
    const onSetback = (server: string) => setbacks.add(server);
    const wallet = await devnet.wallet(await devnet.customer(), { gateways, onSetback });
    equal((await wallet.pay(bill(7n))).payment.terms.amount, 7n);
    deepEqual(
      gateways.slice(0, -1).filter((liar) => !setbacks.has(liar)),
      [],
      "none was merely waited out",
    );
  });

  test("calls a copy a first attempt until some gateway has refused one", async (t) => {
    const attempts: unknown[] = [];
    const noting = (answer: (response: ServerResponse) => unknown) =>
      liar(t, (response) => {
        attempts.push(response.req.url?.split("=")[1]);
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

  test("sends the payments in a hole again when told to", async (t) => {
    const offers: string[] = [];
    const picky = await liar(t, async (response, body) => {
      const refuses = offers.push(body) > 1 && offers.lastIndexOf(offers[0] ?? "") === 0;
      if (refuses) return says(409, { code: "too_many_holes", holes: [{ start: "0", end: "5" }] })(response);
      says(200, await passOn(body))(response);
    });
    const wallet = await devnet.wallet(await devnet.customer(), { gateways: [picky] });
    await wallet.pay(bill(5n));
    await wallet.pay(bill(6n));
    ok(offers.lastIndexOf(offers[0] ?? "") > 0);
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

  test("reports a split vote, but keeps the payment, since that is only the archives' word", async (t) => {
    const [key, lunch] = [await devnet.customer(), bill(5n, "lunch")];
    const gateways = [await liar(t, says(409, { code: "overlaps" }))];
    const wallet = await devnet.wallet(key, {
      gateways,
      archives: [await liar(t, says(200, { state: "contested" }))],
    });
    await rejects(wallet.pay(lunch), { code: "contested", retry: true });
    await wallet.close();
    equal((await (await devnet.wallet(key)).pay(lunch)).id, wallet.payments[0]?.id);
  });

  test("learns from a proof of death that its key was used elsewhere", async () => {
    const [key, lunch] = [await devnet.customer(), bill(300n, "lunch")];
    await (await devnet.wallet(key)).pay(bill(100n));
    // As if no archive had answered in time.
    const twin = await devnet.wallet(key, { journal: await devnet.journal("twin"), archivePatienceMs: 0 });
    const id = await twin.prepare(lunch);
    await rejects(twin.pay(lunch), { code: "dead" });
    equal((await twin.pay(lunch)).payment.terms.offset, 300n);
    await twin.cancel(id);
    await eventually("the bank releases what the rival left", async () => (await twin.balance()) === 600n);
  });

  test("answers with the first payment when it has signed a paid bill again", async () => {
    const [key, rent] = [await devnet.customer(), bill(5n, "rent")];
    const { id } = await (await devnet.wallet(key)).pay(rent);
    const old = await devnet.wallet(key, { journal: await devnet.journal("older"), archivePatienceMs: 0 });
    equal((await old.pay(rent)).id, id);
  });

  test("is restored from its key alone", async () => {
    const [key, lunch] = [await devnet.customer(), bill(100n, "lunch")];
    const paid = await (await devnet.wallet(key)).pay(lunch);
    const restored = await devnet.wallet(key, { journal: await devnet.journal("restored") });
    await eventually("an archive lists the payment", () =>
      restored.restore().then(() => restored.payments.length),
    );
    equal((await restored.pay(lunch)).id, paid.id);
    equal((await restored.pay(bill(1n))).payment.terms.offset, 100n);
  });
});
