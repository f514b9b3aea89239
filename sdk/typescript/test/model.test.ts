// Random lives of one request, through restarts, old journals, lying archives, held pay-backs and receipts that differ.
//
// The wallet is reduced to its promise: whoever gets a keep or a pay-back confirmed knew the earlier ones, and one that is
// held dies of the next. The Rust wallet's `till/model.rs` is the same model.

import { ok } from "node:assert/strict";
import { test } from "node:test";
import { type Paid, Quorum } from "@tallyline/sdk";
import {
  decide,
  end,
  handleClaim,
  handleFindings,
  handleKeep,
  handlePayment,
  hasEnded,
  type Opened,
} from "../src/client/outcome.js";
import { keepReference } from "../src/protocol/payback.js";

const [quorum, EXPIRY, LATER, LIVES] = [new Quorum(6, 1, 0), 100, 2 ** 52, 3000];

interface Faults {
  payments: number;
  oldDisks?: boolean;
  lies?: boolean;
  /** One payment's receipts may be up to two votes apart. */
  receiptsDiffer?: boolean;
  clockGoesBack?: boolean;
}

function live(seed: number, { payments, oldDisks, lies, receiptsDiffer, clockGoesBack }: Faults) {
  let state = seed * 7919 + 1;
  const random = (below: number) => {
    state = (state * 48_271) % 2_147_483_647;
    return state % below;
  };
  const [ids, spread] = [["01", "02"].slice(0, payments), receiptsDiffer ? 3 : 1];
  const least = new Map(ids.map((id) => [id, random(7 - spread)]));
  let request: Opened = {
    reference: "tea.aaaaaaaaaaaaa",
    amount: "5",
    openedAt: 0,
    expiresAt: EXPIRY,
    state: "open",
    isCopy: false,
    hasExpiredUnwatched: false,
    candidates: [],
    replacements: 0,
  };
  let [isWatched, isOver] = [seed % 2 === 0, seed % 4 > 1];
  let [keep, held]: (string | undefined)[] = [];
  const [returned, answers, disks] = [new Set<string>(), new Set<string>(), [structuredClone(request)]];

  const now = () => (isOver && !(clockGoesBack && random(10) < 3) ? LATER : 0);
  const answer = () => hasEnded(request) && answers.add(request.paidBy ?? "expired");
  const release = () => {
    if (held) returned.add(held);
    held = undefined;
  };
  const receipt = (id: string) => {
    const before = (least.get(id) ?? 0) + random(spread);
    const votes = [0, 1, 2, 3, 4].map((voter) => BigInt(voter < before ? 1 : EXPIRY));
    return { id, payment: { terms: { amount: 5n } }, timestamp: votes[2], votes } as unknown as Paid;
  };
  /** The till hears of a payment, and pays it back if it must. */
  const hear = (id: string, isHeld: boolean) => {
    const disposition = handlePayment(request, quorum, now(), isWatched, receipt(id));
    answer();
    if (!["late", "duplicate"].includes(disposition) || returned.has(id)) return;
    if (keep === id || (disposition === "duplicate" && returned.has(request.paidBy ?? "")))
      return end(request, id);
    held = id;
    if (!isHeld) release();
  };
  const ask = (mayLie: boolean) => {
    const shown = (holds: (id: string) => boolean) => ids.filter((id) => holds(id) && (!mayLie || random(2)));
    const findings = {
      payments: shown(() => true).map(receipt),
      asked: ids,
      returned: shown((id) => returned.has(id)),
      claimed: shown((id) => id === keep),
      caughtUpTo: [isOver || mayLie ? LATER : 0],
    };
    handleFindings(request, quorum, findings);
    const id = decide(request, isWatched, 0, now(), findings);
    if (!id) return;
    handleClaim(request, id);
    if (!returned.has(id) && !keep) [keep, held] = [id, undefined];
    const reference = returned.has(id)
      ? undefined
      : keepReference(keep ?? "", Buffer.from(request.reference));
    // The process may die before it has saved the answer.
    if (random(10) < 7) handleKeep(request, id, reference);
  };

  for (let step = 0; step < 24; step++) {
    const [id = "", coin, action] = [ids[random(payments)], random(2) === 0, random(9)];
    if (action === 0) isWatched = false;
    else if (action === 1) disks.push(structuredClone(request));
    else if (action === 2 && oldDisks) {
      [request, isWatched] = [structuredClone(disks[random(disks.length)] ?? request), false];
      request.isCopy ||= coin && !hasEnded(request);
    } else if (action === 3) isOver ||= coin;
    else if (action === 4) release();
    else if (action === 5 || action === 6) hear(id, coin);
    else ask(Boolean(lies) && coin);
    answer();
  }
  release();
  [isOver, clockGoesBack] = [true, false];
  for (let step = 0; step < 30 && !hasEnded(request); step++) ask(false);
  for (const id of ids) hear(id, false);
  const sales = [...answers].filter((it) => it !== "expired");
  return {
    answers: [...answers],
    sales,
    returned: [...returned],
    isSaleKept: !sales.some((id) => returned.has(id)),
  };
}

function check(faults: Faults, holds: (life: ReturnType<typeof live>) => boolean) {
  for (let seed = 0; seed < LIVES; seed++) {
    const life = live(seed, faults);
    ok(holds(life), `seed ${seed}: ${life.answers}, and ${life.returned} went back`);
  }
}

test("on a sound disk a request ends once by itself, and all but the sale goes back", () => {
  check(
    { payments: 2, receiptsDiffer: true, clockGoesBack: true },
    ({ answers, sales, returned, isSaleKept }) =>
      answers.length === 1 && isSaleKept && returned.length + sales.length === 2,
  );
});

test("on a sound disk no lie gives a second answer", () => {
  check({ payments: 2, receiptsDiffer: true, lies: true }, ({ answers }) => answers.length === 1);
});

test("with honest archives no old disk or clock gives a second answer", () => {
  check({ payments: 1, oldDisks: true, clockGoesBack: true }, ({ answers }) => answers.length <= 1);
});

test("whatever disks and archives do, a payment that has paid never goes back", () => {
  check({ payments: 1, oldDisks: true, lies: true, receiptsDiffer: true }, ({ isSaleKept }) => isSaleKept);
});

test("whatever disks and archives do, a request that was called paid keeps one of two payments", () => {
  check(
    { payments: 2, oldDisks: true, lies: true, receiptsDiffer: true },
    ({ sales, returned }) => sales.length === 0 || returned.length < 2,
  );
});
