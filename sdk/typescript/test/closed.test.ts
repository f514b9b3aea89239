import { deepEqual, equal, rejects } from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { accountOf, fetchAllowance, parsePass, readVeils, SecretKey, Till } from "@tallyline/sdk";
import { applicantOf, application, isPassOf } from "../src/protocol/pass.js";
import { Devnet, eventually, inMemory, PATIENCE_MS, promisedMs, saleOf } from "./devnet.js";
import { cases, network, outcome } from "./vectors.js";

test("the vectors of passes, applications and veils", () => {
  for (const { account, seed, expect } of cases("applications.jsonl"))
    deepEqual(application(network, account, applicantOf(account, new SecretKey(seed)), expect.time), expect);
  const passes = cases("passes.jsonl");
  for (const { name, text, expect } of passes) {
    const isHers =
      expect.error === "malformed" ? expect : expect.verdict === "account" || expect.error === "expired";
    deepEqual(
      outcome(() => isPassOf(network, passes[0].expect.account, parsePass(text))),
      isHers,
      name,
    );
  }
  for (const { name, bytes, expect } of cases("veils.jsonl"))
    deepEqual(
      outcome(() => readVeils(Buffer.from(bytes, "hex"))?.map(({ id }) => id)),
      expect.ids ?? expect,
      name,
    );
});

describe("on a closed network", { timeout: 3 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  before(async () => {
    devnet = await Devnet.start("--private");
  });
  after(() => devnet?.stop());

  test("a key that has been replaced is told that no retry can help", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    const bill = { payee: accountOf(0, (await devnet.customer()).publicKey), amount: 1n, reference: "first" };
    await wallet.pay(bill);
    await devnet.order("PUT", `${wallet.account}/signer`, { key: SecretKey.generate().publicKey });
    await rejects(wallet.pay({ ...bill, reference: "second" }), { retry: false, message: /replaced/ });
  });

  test("a terminal of a replaced key opens no sale", async (t) => {
    const shop = await devnet.wallet(await devnet.customer());
    const terminal = {
      account: shop.account,
      requestSecret: await shop.requestSecret(),
      warrant: shop.warrant(),
    };
    await devnet.order("PUT", `${shop.account}/signer`, { key: SecretKey.generate().publicKey });
    const till = await Till.open({ ...terminal, network: devnet.network, journal: inMemory() });
    t.after(() => till.close());
    let label = 0;
    await eventually("it refuses", () =>
      till.request({ amount: 5n, reference: String(label++) }).then(
        () => false,
        ({ code }) => code === "other_key",
      ),
    );
  });

  test("a second device finds the bill paid, a terminal needs its bank only once, and a refund is seen", async () => {
    const [key, shop] = [
      await devnet.customer(),
      await devnet.wallet(await devnet.customer(1n, 1), { bank: 1 }),
    ];
    await rejects(fetchAllowance(devnet.network, accountOf(0, key.publicKey)), { code: "pass_needed" });
    const terminal = {
      network: devnet.network,
      account: shop.account,
      requestSecret: await shop.requestSecret(),
      warrant: shop.warrant(),
    };
    // It would wait for ever, and hear of no payment.
    const bare = Till.open({ ...terminal, warrant: undefined, journal: inMemory() });
    await rejects(
      bare.then((till) => till.close()),
      { code: "no_warrant" },
    );
    const [phone, lines] = [await devnet.wallet(key), [] as string[]];
    const sell = async (reference: string) => {
      const till = await Till.open({ ...terminal, journal: inMemory(lines) });
      const { uri } = await till.request({ amount: 100n, reference });
      const { id } = await phone.payRequest(uri);
      equal(saleOf(await till.outcome(reference)), id);
      await till.close();
      return { uri, id };
    };
    const tea = await sell("tea");
    await devnet.pausing("bank", [1], () => sell("cake"));

    const tablet = await devnet.wallet(key, { journal: inMemory() });
    equal((await tablet.payRequest(tea.uri)).id, tea.id);
    equal(await tablet.balance(), 800n);
    await shop.refund(tea.id);
    await eventually("it has come back", async () => (await phone.returned(tea.id)) === 100n);
  });

  test("a till that nobody reads shows its pass when it asks what to pay back", async (t) => {
    const [wallet, phone] = [
      await devnet.wallet(await devnet.customer()),
      await devnet.wallet(await devnet.customer()),
    ];
    const till = await Till.open({
      network: devnet.network,
      account: wallet.account,
      wallet,
      journal: inMemory(),
    });
    t.after(() => till.close());
    const request = await till.request({ amount: 100n, reference: "tea" });
    const [real, statuses] = [fetch, new Set<number>()];
    t.mock.method(globalThis, "fetch", async (url: string, init: RequestInit) => {
      const response = await real(url, init);
      if (url.includes("/v1/payments?")) statuses.add(response.status);
      return response;
    });
    const { id } = await phone.pay({ ...request, amount: 1n });
    await eventually("it has gone back", () => wallet.payBacksOf(id).length === 1);
    deepEqual([statuses.has(200), statuses.has(401)], [true, false]);
  });

  test("two devices pay in turn while every gateway is dead", async () => {
    const [key, payee] = [await devnet.customer(), accountOf(0, (await devnet.customer()).publicKey)];
    for (const index of devnet.network.gateways.keys())
      process.kill(devnet.node("gateway", index).pid, "SIGKILL");
    for (const [reference, left] of [
      ["gas", 990n],
      ["rent", 980n],
    ] as const) {
      const wallet = await devnet.wallet(key, { journal: inMemory() });
      await wallet.pay({ payee, amount: 10n, reference }, { signal: AbortSignal.timeout(promisedMs(1000)) });
      equal(await wallet.balance(), left);
    }
  });
});
