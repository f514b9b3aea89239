import { deepEqual, equal, throws } from "node:assert/strict";
import { appendFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { type Payment, paymentId, SecretKey } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { WalletState } from "../src/client/state.js";
import { cases, network } from "./vectors.js";

const HOUR_MS = 3_600_000;
const [{ seed, terms }] = cases("payments.jsonl");

function funded() {
  const wallet = new WalletState(network, new SecretKey(seed), terms.payer);
  wallet.allow({ ...terms.allowance, limit: BigInt(terms.allowance.limit) });
  const hold = (payment: Payment) => {
    wallet.hold(payment);
    return paymentId(network, payment.terms);
  };
  return {
    wallet,
    hold,
    pay: (nowMs: number, amount = 10n) => wallet.pay(nowMs, { payee: terms.payee, amount }),
  };
}

test("the floor rises only over what was confirmed more than an hour ago", () => {
  const { wallet, hold, pay } = funded();
  const [first, second, third] = [hold(pay(0)), hold(pay(0)), hold(pay(0))];
  wallet.settle(first, "confirmed", 0);
  wallet.settle(third, "confirmed", 0);
  deepEqual([pay(HOUR_MS).terms.floor, pay(HOUR_MS + 1).terms.floor], [0n, 10n]);
  wallet.settle(second, "dead", 0);
  equal(pay(9 * HOUR_MS).terms.floor, 10n);
});

test("a second cancel is the first again, and the payment is withheld until the cancel is dead", () => {
  const { wallet, hold, pay } = funded();
  const id = hold(pay(0));
  const [cancel = ""] = wallet.cancel(1, id).map(hold);
  deepEqual(wallet.cancel(2, id).map(hold), [cancel]);
  deepEqual(wallet.cancel(2, cancel), []);
  deepEqual([wallet.isWithheld(id), wallet.isWithheld(cancel)], [true, false]);
  wallet.settle(cancel, "dead", 3);
  equal(wallet.isWithheld(id), false);
});

test("a bad bill claims no range", () => {
  const { wallet, pay } = funded();
  throws(() => pay(0, 0n), { code: "zero_amount" });
  throws(() => pay(0, -1n), { code: "malformed" });
  throws(() => wallet.pay(0, { payee: "bob", amount: 1n }), { code: "malformed" });
  throws(() => wallet.pay(0, { payee: terms.payer, amount: 1n }), { code: "to_self" });
  throws(() => wallet.pay(0, { payee: terms.payee, amount: 1n, reference: "é".repeat(19) }), {
    code: "malformed",
  });
  equal(pay(0).terms.offset, 0n);
});

test("a journal survives a torn last line and a dead process's lock", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "tallyline-journal-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const path = join(folder, "journal");
  for (const line of ["one", "two"]) {
    const journal = await FileJournal.open(path);
    await journal.read();
    await journal.append(line);
    await journal.close();
    appendFileSync(path, "tor");
    writeFileSync(join(`${path}.lock`, `${process.pid}-0-predecessor`), "");
  }
  const journal = await FileJournal.open(path);
  deepEqual(await journal.read(), ["one", "two"]);
  await journal.close();
});
