// Wallets and tills with more payments than they read as they open.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { cpSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import {
  type Account,
  accountOf,
  checkFate,
  type SecretKey,
  type Taking,
  Till,
  type Wallet,
  type WalletOptions,
} from "@tallyline/sdk";
import { Devnet, PATIENCE_MS, saleOf } from "./devnet.js";
import { liar, says } from "./liar.js";

describe("a long journal", { timeout: 5 * PATIENCE_MS }, () => {
  let [devnet, payee] = [] as unknown as [Devnet, Account];
  before(async () => {
    devnet = await Devnet.start();
    payee = accountOf(0, (await devnet.customer()).publicKey);
  });
  after(() => devnet.stop());
  const path = (name: string) => `${devnet.dir}/${name}.journal`;
  const open = async (key: SecretKey, name: string, options: Partial<WalletOptions> = {}) =>
    devnet.wallet(key, { journal: await devnet.journal(name), patienceMs: PATIENCE_MS, ...options });
  const payAll = (wallet: Wallet, count: number) =>
    Promise.all(
      Array.from({ length: count }, (_, number) =>
        wallet.pay({ payee, amount: 1n, reference: `wage-${number}` }),
      ),
    );

  test("has a run's votes once, is not read again, and forgets no bill whatever becomes of its index", async (t) => {
    const [key, otherKey] = [await devnet.customer(5000n), await devnet.customer()];
    const [first, other] = [await open(key, "own"), await open(otherKey, "other")];
    const ids = (await payAll(first, 1500)).map(({ id }) => id);
    await payAll(other, 300);
    await Promise.all([first.close(), other.close()]);
    const lines = readFileSync(path("own"), "utf8").split("\n");
    ok(lines.some((line) => line.includes('"receipts"')));

    const journal = await devnet.journal("own");
    const [scan, read] = [journal.scan.bind(journal), [] as string[]];
    t.mock.method(journal, "scan", (visit: (line: string) => void) =>
      scan((line) => read.push(line) && visit(line)),
    );
    await (await devnet.wallet(key, { journal })).close();
    ok(read.join().length < statSync(path("own")).size / 5);

    // With no server to ask, only its own disk can tell it that these are paid.
    const nobody = await liar(t, says(500, {}));
    const knowsItsBills = async () => {
      const wallet = await open(key, "own", { gateways: [nobody], archives: [] });
      try {
        for (const number of [0, 700, 1499]) {
          const { proof } = await wallet.pay({ payee, amount: 1n, reference: `wage-${number}` });
          equal((await checkFate(devnet.network, ids[number] ?? "", proof)).verdict, "confirmed");
        }
        await rejects(wallet.pay({ payee, amount: 1n, reference: "WAGE-3" }), { code: "look_alike" });
        deepEqual(
          wallet.payments.map(({ id }) => id),
          ids,
        );
      } finally {
        await wallet.close();
      }
    };
    const index = `${path("own")}.index`;
    await knowsItsBills();
    for (const part of ["", "/head", "/rows"]) {
      rmSync(index + part, { recursive: true });
      await knowsItsBills();
      cpSync(`${path("other")}.index${part}`, index + part, { recursive: true });
      await knowsItsBills();
    }
    const rows = readFileSync(`${index}/rows`);
    writeFileSync(
      `${index}/rows`,
      rows.map((byte, at) => (at % 40 === 0 && at < rows.length - 16 ? byte ^ 1 : byte)),
    );
    await rejects(knowsItsBills(), { code: "damaged_index" });
    await knowsItsBills();
  });

  test("pays a run once past a gateway that hangs and one that lies, and from an older journal beside a newer index", async (t) => {
    const key = await devnet.customer();
    const gateways = [
      await liar(t, () => {}),
      await liar(t, says(200, Uint8Array.of(1, 2, 0, 7))),
      devnet.node("gateway", 0).http,
    ];
    const early = await open(key, "twice", { gateways });
    await payAll(early, 40);
    await early.close();
    cpSync(path("twice"), path("backup"));
    const later = await open(key, "twice");
    const ids = (await payAll(later, 240)).map(({ id }) => id);
    await later.close();
    cpSync(path("backup"), path("twice"));
    const restored = await open(key, "twice");
    deepEqual(
      (await payAll(restored, 260)).slice(0, 240).map(({ id }) => id),
      ids,
    );
    equal(await restored.balance(), 740n);
  });

  test("gives a till its marks and its orders", async () => {
    const [shopKey, customer] = [await devnet.customer(), await devnet.wallet(await devnet.customer())];
    const [account, requestSecret] = [
      accountOf(0, shopKey.publicKey),
      await (await devnet.wallet(shopKey)).requestSecret(),
    ];
    const openTill = async (from: string | 0) =>
      Till.open({
        network: devnet.network,
        account,
        requestSecret,
        from,
        journal: await devnet.journal("till"),
      });
    const takeUntil = async (till: Till, ids: string[]) => {
      const [wanted, takings] = [new Set(ids), [] as Taking[]];
      while (wanted.size > 0) {
        const taking = await till.next();
        takings.push(taking);
        wanted.delete(taking.id);
      }
      return takings;
    };
    const till = await openTill(0);
    const requests = await Promise.all(
      Array.from({ length: 100 }, (_, number) => till.request({ amount: 2n, reference: `order-${number}` })),
    );
    const paid = await Promise.all(requests.map(({ uri }) => customer.payRequest(uri)));
    const mark =
      (
        await takeUntil(
          till,
          paid.map(({ id }) => id),
        )
      ).at(-1)?.mark ?? "";
    await till.close();
    ok(statSync(`${path("till")}.index/head`).isFile());

    await rejects(openTill(`50-${"0".repeat(32)}`), { code: "other_till" });
    const again = await openTill(mark);
    try {
      equal((await again.request({ amount: 2n, reference: "order-7" })).uri, requests[7]?.uri);
      const outcome = await again.outcome("order-7");
      equal(saleOf(outcome), paid[7]?.id);
      await again.accept(paid[7]?.proof ?? "");
      const tip = await customer.pay({ payee: account, amount: 1n, reference: "tip" });
      equal((await takeUntil(again, [tip.id])).length, 1);
    } finally {
      await again.close();
    }
  });
});
