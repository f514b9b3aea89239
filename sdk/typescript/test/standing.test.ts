// What a call says of its bill when it ends without a receipt, and what its repeat then does.

import { deepEqual, equal, notEqual, rejects } from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { type Account, accountOf, type Closed, type Unknown } from "@tallyline/sdk";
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
    const known = (reference: string) =>
      eventually("the archives answer", () =>
        tablet.pay(bill(5n, reference)).then(
          (paid) => paid.id,
          ({ code }) => code !== "unknown" && code,
        ),
      );
    deepEqual([await known("rent"), await known("gas")], [id, "account_frozen"]);
  });

  test("takes no balance from archives that say they may lack payments", async (t) => {
    const archives = [await liar(t, says(200, { ...EMPTY, horizon: 7 }))];
    const wallet = await devnet.wallet(await devnet.customer(), { archives });
    await rejects(wallet.balance(), { code: "no_archive" });
  });

  test("names its payment if the wallet is closed meanwhile", async (t) => {
    const options = { gateways: [await liar(t, () => void wallet.close())], archives: [] };
    const wallet = await devnet.wallet(await devnet.customer(), options);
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
