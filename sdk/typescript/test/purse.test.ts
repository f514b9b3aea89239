import { deepEqual, equal, throws } from "node:assert/strict";
import { appendFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { type Payment, paymentId, SecretKey } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { Purse } from "../src/client/purse.js";
import { cases, network } from "./vectors.js";

const HOUR_MS = 3_600_000;
const [{ seed, terms }] = cases("payments.jsonl");

function funded() {
  const purse = new Purse(network, new SecretKey(seed), terms.payer);
  purse.allow({ ...terms.allowance, limit: BigInt(terms.allowance.limit) });
  const hold = (payment: Payment) => {
    purse.hold(payment);
    return paymentId(network, payment.terms);
  };
  return {
    purse,
    hold,
    pay: (nowMs: number, amount = 10n) => purse.pay(nowMs, { payee: terms.payee, amount }),
  };
}

test("the floor rises only over what was confirmed more than an hour ago", () => {
  const { purse, hold, pay } = funded();
  const [first, second, third] = [hold(pay(0)), hold(pay(0)), hold(pay(0))];
  purse.settle(first, "confirmed", 0);
  purse.settle(third, "confirmed", 0);
  deepEqual([pay(HOUR_MS).terms.floor, pay(HOUR_MS + 1).terms.floor], [0n, 10n]);
  purse.settle(second, "dead", 0);
  equal(pay(9 * HOUR_MS).terms.floor, 10n);
});

test("a second cancel is the first again, and the payment is withheld until the cancel is dead", () => {
  const { purse, hold, pay } = funded();
  const id = hold(pay(0));
  const [cancel = ""] = purse.cancel(1, id).map(hold);
  deepEqual(purse.cancel(2, id).map(hold), [cancel]);
  deepEqual(purse.cancel(2, cancel), []);
  deepEqual([purse.isWithheld(id), purse.isWithheld(cancel)], [true, false]);
  purse.settle(cancel, "dead", 3);
  equal(purse.isWithheld(id), false);
});

test("a bad bill claims no range", () => {
  const { purse, pay } = funded();
  throws(() => pay(0, 0n), { code: "zero_amount" });
  throws(() => pay(0, -1n), { code: "malformed" });
  throws(() => purse.pay(0, { payee: "bob", amount: 1n }), { code: "malformed" });
  throws(() => purse.pay(0, { payee: terms.payer, amount: 1n }), { code: "to_self" });
  throws(() => purse.pay(0, { payee: terms.payee, amount: 1n, reference: "é".repeat(19) }), {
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
