// How a request ends, for receipts whose votes lie around its expiry. A real network cannot be made to give these.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { type Paid, Quorum } from "@tallyline/sdk";
import {
  type Findings,
  handlePayment,
  handleReturned,
  type Opened,
  outcomeOf,
  proposalOf,
} from "../src/client/outcome.js";
import { Requests, type Surroundings } from "../src/client/requests.js";
import { keepReference } from "../src/protocol/payback.js";

const [quorum, EXPIRY, FOREVER, TEA] = [new Quorum(6, 1, 0), 100, 2 ** 52, "tea.aaaaaaaaaaaaa"];
const [SALE, OTHER] = ["01".repeat(32), "02".repeat(32)];
const [PAID, EXPIRED] = [keepReference(SALE, Buffer.from(TEA)), keepReference(undefined, Buffer.from(TEA))];

const open = (): Opened => ({ reference: TEA, amount: "5", openedAt: 0, expiresAt: EXPIRY, candidates: [] });

/** The right payment, with so many of its five votes before the expiry, and the rest at it. */
const pay = (before: number, id = SALE) =>
  ({
    id,
    payment: { terms: { amount: 5n } },
    votes: [0, 1, 2, 3, 4].map((voter) => BigInt(voter < before ? 1 : EXPIRY)),
  }) as unknown as Paid;

const nothing = (caughtUpTo: number, hasHorizon = false): Findings => ({
  payments: [],
  wasExpired: false,
  caughtUpTo,
  hasHorizon,
});

test("no receipt ends a request or goes back with no keep, and one that is not late is proposed", () => {
  for (const before of [0, 1, 2, 3, 4, 5]) {
    const request = open();
    deepEqual([handlePayment(request, quorum, pay(before)), outcomeOf(request)], ["undecided", undefined]);
    equal(proposalOf(request, EXPIRY, [nothing(FOREVER)]), before < 2 ? EXPIRED : PAID);
  }
});

test("a request expires only once its time is up, and an archive has all of that", () => {
  const propose = (...findings: Findings[]) => proposalOf(open(), EXPIRY, findings);
  equal(propose(nothing(EXPIRY + 999_999), nothing(FOREVER, true)), undefined);
  equal(propose(nothing(EXPIRY + 1_000_000), nothing(0)), EXPIRED);
  equal(propose(nothing(FOREVER, true), nothing(FOREVER, true)), EXPIRED);
  equal(proposalOf(open(), EXPIRY - 1, [nothing(FOREVER)]), undefined);
});

test("a lost run's keep of a sale decides, whatever this run has heard", () => {
  const request = { ...open(), keep: PAID };
  deepEqual([handlePayment(request, quorum, pay(5, OTHER)), outcomeOf(request)], ["duplicate", undefined]);
  equal(proposalOf(request, EXPIRY, [nothing(FOREVER)]), undefined);
  deepEqual(
    [handlePayment(request, quorum, pay(1)), outcomeOf(request)],
    ["paid", { state: "paid", id: SALE }],
  );
});

test("a payment that is confirmed after its request has expired goes back", () => {
  const request = { ...open(), keep: EXPIRED };
  deepEqual([handlePayment(request, quorum, pay(4)), outcomeOf(request)], ["late", { state: "expired" }]);
});

test("money that has been refunded is not proposed again", () => {
  const request = open();
  handlePayment(request, quorum, pay(5));
  handleReturned(request, PAID);
  equal(proposalOf(request, EXPIRY, [nothing(FOREVER)]), EXPIRED);
});

test("a label that was opened again without its mirror keeps the later expiry, and all its payments", async () => {
  const opened = (openedAt: number, ...ids: string[]) => {
    const candidates = ids.map((id) => ({ id, isOut: false }));
    return { reference: "tea.k3vq7zj2m5xwd", amount: "1", openedAt, expiresAt: openedAt + 9, candidates };
  };
  const requests = new Requests({ writers: [] } as unknown as Surroundings);
  await requests.load([[{ request: opened(100, "cc") }], [{ request: opened(1, "aa", "bb") }]]);
  deepEqual(requests.get("tea"), { ...opened(1, "aa", "bb", "cc"), expiresAt: 109 });
});
