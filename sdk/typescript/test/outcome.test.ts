// How a request ends, for receipts whose votes lie around its expiry. A real network cannot be made to give these.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { type Paid, Quorum } from "@tallyline/sdk";
import {
  decide,
  handleFindings,
  handleKeep,
  handlePayment,
  handleSettlement,
  type Opened,
} from "../src/client/outcome.js";
import { keepReference } from "../src/protocol/payback.js";

const [quorum, EXPIRY, FOREVER] = [new Quorum(6, 1, 0), 100, 2 ** 52];

const open = (): Opened => ({
  reference: "tea.aaaaaaaaaaaaa",
  amount: "5",
  openedAt: 0,
  expiresAt: EXPIRY,
  state: "open",
  isCopy: false,
  hasExpiredUnwatched: false,
  candidates: [],
  replacements: 0,
});

/** The right payment, with so many of its five votes before the expiry, and the rest at it. */
const pay = (before: number) =>
  ({
    id: "01",
    payment: { terms: { amount: 5n } },
    timestamp: 1n,
    votes: [0, 1, 2, 3, 4].map((voter) => BigInt(voter < before ? 1 : EXPIRY)),
  }) as unknown as Paid;

function ask(request: Opened, payments: Paid[], caughtUpTo: number[], returned: string[] = []) {
  const findings = { payments, asked: payments.map(({ id }) => id), returned, claimed: [], caughtUpTo };
  handleFindings(request, quorum, findings);
  return decide(request, false, EXPIRY, EXPIRY, findings) ? "needs a keep" : request.state;
}

test("only a timely receipt pays a request with no keep", () => {
  const dispositions = [0, 1, 2, 3, 4, 5].map((before) =>
    handlePayment(open(), quorum, 1, true, pay(before)),
  );
  deepEqual(dispositions, ["late", "late", "undecided", "undecided", "paid", "paid"]);
});

test("a payment that is not late pays by a keep, whenever it is heard", () => {
  for (const before of [2, 5]) {
    const request = open();
    equal(ask(request, [pay(before)], [FOREVER, 0]), "needs a keep");
    handleKeep(request, "01", keepReference("01", Buffer.from(request.reference)));
    equal(request.paidBy, "01");
  }
});

test("a payment that was saved in time vouches for no other", () => {
  const request = open();
  handlePayment(request, quorum, 1, false, pay(5));
  equal(ask(request, [{ ...pay(5), id: "00", timestamp: 0n }, pay(5)], [FOREVER, FOREVER]), "needs a keep");
  equal(handleSettlement(request, EXPIRY, "00") || handleSettlement(request, EXPIRY), false);
});

test("a request that was not watched expires only once an archive has all of its time", () => {
  equal(ask(open(), [], [EXPIRY + 999_999, 0]), "open");
  equal(ask(open(), [], [EXPIRY + 1_000_000, 0]), "expired");
  equal(ask({ ...open(), isCopy: true }, [], [EXPIRY + 1_000_000, 0]), "undecided");
});

test("money that has gone back pays no request, though one archive hides that", () => {
  const request = open();
  equal(ask(request, [pay(5)], [FOREVER, 0]), "needs a keep");
  handleKeep(request, "01", undefined);
  equal(ask(request, [pay(5)], [FOREVER, 0]), "expired");
  equal(handlePayment(request, quorum, EXPIRY, false, pay(5)), "late");
});

test("money whose pay-back is held on its way pays no request after a snapshot", () => {
  const [request, snapshot] = [{ ...open(), state: "expired" as const }, open()];
  equal(handlePayment(request, quorum, EXPIRY, true, pay(5)), "late");
  equal(ask(snapshot, [pay(5)], [FOREVER, FOREVER]), "needs a keep");
  equal(ask(snapshot, [pay(5)], [FOREVER, FOREVER], ["01"]), "expired");
});

test("a payment with a late receipt cannot be settled as the sale by another receipt", () => {
  const request = open();
  equal(handlePayment(request, quorum, EXPIRY, false, pay(1)), "late");
  ask(request, [pay(2)], [0, 0]);
  equal(handleSettlement(request, EXPIRY, "01"), false);
});
