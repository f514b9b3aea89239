import { deepEqual, equal, ok, throws } from "node:assert/strict";
import { appendFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { accountOf, type Payment, paymentId, SecretKey } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { type Bill, reachOf, WalletState } from "../src/client/state.js";
import { keepReference } from "../src/protocol/payback.js";
import { rangeOf, verifyPayment } from "../src/protocol/payment.js";
import { signatureHolds } from "../src/protocol/signature.js";
import { cases, network } from "./vectors.js";

const HOUR_MS = 3_600_000;
const [{ seed, terms }] = cases("payments.jsonl");
const FATAL = Array.from({ length: network.quorum.fatal }, (_, validator) => validator);
/** So many that a fatal number are in honest logs. */
const SURE = Array.from({ length: FATAL.length + network.quorum.byzantine }, (_, validator) => validator);

function funded() {
  const wallet = new WalletState(network, new SecretKey(seed), terms.payer);
  wallet.allow({ ...terms.allowance, limit: BigInt(terms.allowance.limit) });
  const hold = (payment: Payment) => {
    wallet.skip(wallet.endOfBatch(paymentId(network, payment.terms)) ?? 0n);
    return wallet.hold(payment);
  };
  /** Enough votes that the next bill may be signed. */
  const vote = (id: string, voters = FATAL) => {
    wallet.line.vote(id, rangeOf(wallet.get(id).payment.terms), voters);
    return id;
  };
  return {
    wallet,
    hold,
    vote,
    pay: (nowMs: number, amount = 10n) => wallet.pay(nowMs, { payee: terms.payee, amount }),
  };
}

test("the floor rises only over what was confirmed more than an hour ago", () => {
  const { wallet, hold, vote, pay } = funded();
  const [first, second, third] = [vote(hold(pay(0))), vote(hold(pay(0)), SURE), vote(hold(pay(0)))];
  wallet.settle(first, "confirmed", 0);
  wallet.settle(third, "confirmed", 0);
  deepEqual([pay(HOUR_MS).terms.floor, pay(HOUR_MS + 1).terms.floor], [0n, 10n]);
  wallet.settle(second, "dead", 0);
  equal(pay(9 * HOUR_MS).terms.floor, 10n);
});

test("the floor does not pass a release that may rest on a hidden vote", () => {
  for (const voters of [FATAL, SURE]) {
    const { wallet, hold, vote, pay } = funded();
    const [cancel = ""] = wallet.cancel(1, hold(pay(0))).map(hold);
    wallet.settle(vote(cancel, voters), "released", 0);
    equal(pay(9 * HOUR_MS).terms.floor, voters === SURE ? 10n : 0n);
  }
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

test("a bill waits for the votes of the one before, and after a split only that amount is stuck", () => {
  const { wallet, hold, vote, pay } = funded();
  const id = hold(pay(0));
  vote(id, FATAL.slice(1));
  throws(() => pay(0), { code: "not_signed", wait: { for: "payment", id } });
  vote(id);
  deepEqual([pay(0).terms.offset, wallet.get(id).state], [10n, "pending"]);
});

const TEA = new TextEncoder().encode("tea.aaaaaaaaaaaaa");
const [PAID, EXPIRED] = [keepReference("ab".repeat(32), TEA), keepReference(undefined, TEA)];
const said = ({ terms }: Payment) => Buffer.from(terms.reference).toString("hex");

test("a keep waits for its turn, counts only with a receipt, and repeats one that was released", () => {
  const { wallet, hold, vote, pay } = funded();
  const rent = hold(pay(0));
  throws(() => wallet.keep(0, PAID), { code: "not_signed", wait: { for: "payment", id: rent } });
  vote(rent);
  const first = vote(hold(wallet.keep(0, PAID)), SURE);
  throws(() => wallet.keep(0, EXPIRED), { code: "not_signed", wait: { for: "payment", id: first } });
  wallet.settle(first, "released", 0);
  const second = hold(wallet.keep(0, EXPIRED));
  wallet.settle(second, "confirmed", 0);
  const last = wallet.keep(0, EXPIRED);
  deepEqual([second === first, paymentId(network, last.terms), said(last)], [false, second, PAID]);
});

test("each keep of a request waits twice as long for its receipt as the one before", () => {
  const { wallet, hold, vote } = funded();
  let nowMs = 0;
  for (const patienceMs of [5000, 10_000, 20_000]) {
    const keep = vote(hold(wallet.keep(nowMs, PAID)), SURE);
    [wallet.releasedByBank, nowMs] = [wallet.releasedTotal, nowMs + patienceMs];
    deepEqual([wallet.released(nowMs - 1), wallet.released(nowMs)], [[], [wallet.get(keep)]]);
    wallet.settle(keep, "released", nowMs);
  }
});

test("a keep of a fast clock is swept once the clock is right", () => {
  const { wallet, hold } = funded();
  hold(wallet.keep(24 * HOUR_MS, PAID));
  throws(() => wallet.keep(0, PAID), { wait: { for: "sweep" } });
  equal(wallet.sweep(0).length, 1);
});

test("of two released keeps at one point, neither is repeated until the other is proved dead", () => {
  const { wallet, hold } = funded();
  const [paid = "", expired = ""] = [PAID, EXPIRED].map((it) => hold(funded().wallet.keep(0, it)));
  for (const id of [paid, expired]) wallet.settle(id, "released", 0);
  throws(() => wallet.keep(0, PAID), { code: "tied" });
  deepEqual([said(wallet.keep(0, PAID, [paid])), said(wallet.keep(0, EXPIRED, [expired]))], [EXPIRED, PAID]);
});

test("a payment that has been refunded is not kept", () => {
  const { wallet, hold, pay } = funded();
  const sale = { ...pay(0).terms, payer: terms.payee, payee: terms.payer, reference: TEA };
  const id = paymentId(network, sale);
  wallet.settle(hold(wallet.payBack(0, id, sale, {})), "confirmed", 0);
  throws(() => wallet.keep(0, keepReference(id, TEA)), { code: "returned" });
  equal(said(wallet.keep(0, EXPIRED)), EXPIRED);
});

test("a shop that has spent everything can still keep a sale", () => {
  const { wallet, hold, pay } = funded();
  wallet.settle(hold(pay(0, wallet.spendable)), "confirmed", 0);
  equal(said(wallet.keep(0, PAID)), PAID);
});

test("a limit that rises during a burst does not lengthen its reach", () => {
  const { wallet, hold, pay } = funded();
  [wallet.busy, wallet.leader] = [30n, hold(pay(0))];
  throws(() => pay(0), { code: "not_signed" });
  wallet.settle(wallet.leader, "confirmed", 0);
  hold(pay(0));
  hold(pay(0));
  throws(() => pay(0), { code: "not_signed" });
});

test("a busy process that is cloned with its memory signs no bill beside another payment", () => {
  const { wallet, hold, pay } = funded();
  [wallet.busy, wallet.leader] = [100n, hold(pay(0))];
  wallet.settle(wallet.leader, "confirmed", 0);
  hold(pay(0));
  hold(pay(0));
  // Its twin may have paid the rent on either of those ranges.
  throws(() => wallet.pay(0, { payee: terms.payee, amount: 10n, reference: "rent" }), { code: "not_signed" });
  throws(() => pay(0), { code: "not_signed" }, "a bill that waits ends a burst");
});

/** A wallet that has signed the first of these bills of 10, while the others wait. */
function inBatch(references: string[]) {
  const { wallet, hold, pay } = funded();
  const bills = references.map((reference) => ({ payee: terms.payee, amount: 10n, reference }));
  for (const bill of bills) wallet.waiting.add(bill);
  const leader = hold(wallet.pay(0, bills[0] as Bill));
  const signRest = () => {
    wallet.settle(leader, "confirmed", 0);
    return wallet.signBatch(0, leader);
  };
  return { wallet, hold, pay, leader, payment: wallet.get(leader).payment, signRest };
}

/** Votes that have been verified, for a payment with each of these signatures. */
const votesFor = (payment: Payment, signatures: string[]) => ({
  payment,
  parts: signatures.map((signature) => ({
    place: { signature, path: { index: 0, count: 1, siblings: [] } },
    votes: [],
  })),
});

test("twins that begin a batch at the same instant share a signature only if they share its plan", (t) => {
  t.mock.method(Math, "random", () => 0);
  const [one, twin] = [inBatch(["a", "b", "c"]), inBatch(["a", "b", "c"])];
  const votes = votesFor(one.payment, [one.payment.signature]);
  for (const { wallet, leader } of [one, twin]) equal(wallet.lookForTwin(leader, votes), undefined);
  deepEqual(
    one.signRest().map(({ terms }) => terms.offset),
    [10n, 20n],
  );
  // The twin's callers give up. It must take those ranges before it pays.
  twin.wallet.waiting.clear();
  deepEqual([twin.signRest(), twin.wallet.unclaimed(0)], [[], [{ start: 10n, end: 30n }]]);

  // So must one with another plan or none, and a copy that has only met the leader.
  const reach = reachOf(one.payment.terms);
  for (const { wallet, leader, payment, signRest } of [inBatch(["a", "c", "b"]), inBatch(["a"])]) {
    equal(verifyPayment(network, payment), one.leader);
    const mixed = votesFor(payment, [payment.signature, one.payment.signature]);
    deepEqual([wallet.lookForTwin(leader, mixed), signRest()], [reach, []]);
  }
  const { wallet: copy } = funded();
  copy.settle(copy.hold(one.payment, true), "confirmed", 0);
  deepEqual(copy.unclaimed(0), [{ start: 10n, end: reach }]);
});

test("a liar's vote for a forged copy of its leader does not end a batch", () => {
  const { wallet, leader, payment, signRest } = inBatch(["a", "b", "c"]);
  const votes = votesFor(payment, [payment.signature, terms.allowance.signature]);
  deepEqual([wallet.lookForTwin(leader, votes), signRest().length], [undefined, 2]);
});

test("a slow leader keeps its batch while its callers wait", () => {
  const { wallet, leader, payment } = inBatch(["a", "b", "c"]);
  wallet.line.vote(leader, rangeOf(payment.terms), FATAL);
  deepEqual(wallet.wait(0), { for: "payment", id: leader });
  wallet.waiting.clear();
  deepEqual(wallet.wait(0), { for: "sweep" });
});

test("a wallet spends its whole balance after a batch while its bank is down", () => {
  const { wallet, hold, pay, signRest } = inBatch(["a", "b", "c"]);
  for (const id of signRest().map(hold)) wallet.settle(id, "confirmed", 0);
  hold(pay(0, BigInt(terms.allowance.limit) - 30n));
  equal(wallet.spendable, 0n);
});

test("each salt gives a valid signature, whose nonce no other salt, hash or key shares", () => {
  const [commitments, hashes] = [new Set<string>(), ["00".repeat(32), "01".repeat(32)]];
  for (const key of hashes.map((seed) => new SecretKey(seed))) {
    for (const hash of hashes) {
      const salted = hashes.map((salt) => key.signSalted("tl/payment", hash, salt));
      for (const signature of [key.sign("tl/payment", hash), ...salted]) {
        ok(signatureHolds(key.publicKey, "tl/payment", hash, signature));
        commitments.add(signature.slice(0, 64));
      }
    }
  }
  equal(commitments.size, 12);
});

test("a bill that cannot be signed gets no range in a batch, and spoils no other", () => {
  const { wallet, hold } = funded();
  const bills = ["a", "b", "c"].map((reference) => ({ payee: terms.payee, amount: 10n, reference }));
  const weak = { payee: accountOf(0, "00".repeat(32)), amount: 10n, reference: "x" };
  for (const bill of [weak, ...bills]) wallet.waiting.add(bill);
  const leader = hold(wallet.pay(0, bills[0] as Bill));
  wallet.settle(leader, "confirmed", 0);
  equal(wallet.signBatch(0, leader).map(hold).length, 2);
  deepEqual(wallet.unclaimed(0), []);
});

test("a liar's hidden vote for a payment that dies strands nothing", () => {
  for (const isSure of [false, true]) {
    const { wallet, hold, vote, pay } = funded();
    wallet.settle(vote(hold(pay(0)), isSure ? SURE : FATAL), "dead", 0);
    deepEqual(wallet.wait(0), isSure ? undefined : { for: "sweep" });
    const cancels = wallet.sweep(0).map(hold);
    deepEqual(
      [cancels.map((id) => wallet.awaitsRelease(id)), wallet.wait(0)],
      [isSure ? [] : [true], undefined],
    );
  }
});

test("neither a floor nor a dead rival stands in for the payments that an archive leaves out", () => {
  const original = funded();
  const rent = original.pay(0);
  original.wallet.settle(original.hold(rent), "confirmed", 0);
  const newest = original.pay(2 * HOUR_MS);
  const { wallet, vote } = funded();
  wallet.settle(wallet.hold(newest, true), "confirmed", 0);
  wallet.isListed = true;
  const waiting = { for: "proofs", range: { start: 0n, end: 10n } };
  deepEqual(wallet.wait(0), waiting);
  wallet.settle(vote(wallet.hold(funded().pay(1), true), [0]), "dead", 0);
  wallet.isListed = true;
  deepEqual(wallet.wait(0), waiting);
  wallet.settle(wallet.hold(rent, true), "confirmed", 0);
  wallet.isListed = true;
  deepEqual(wallet.wait(0), { for: "sweep" });
});

test("a sweep spares what is alive, and is cut at the edges of what is dead", () => {
  const { wallet, hold, pay } = funded();
  wallet.settle(hold(pay(0)), "dead", 0);
  wallet.skip(50n);
  hold(funded().pay(1, 4n));
  const pieces = wallet.sweep(0).map(({ terms }) => [terms.offset, terms.amount]);
  deepEqual(pieces, [
    [4n, 6n],
    [10n, 40n],
  ]);
});

test("a cancel that wins without a quorum needs no receipt", () => {
  const { wallet, hold, vote, pay } = funded();
  const [cancel = ""] = wallet.cancel(1, hold(pay(0))).map(hold);
  vote(cancel, FATAL.slice(1));
  deepEqual(wallet.released(1), []);
  vote(cancel);
  // One of those votes may be a liar's, and in no log.
  for (wallet.releasedByBank of [undefined, 0n]) deepEqual(wallet.released(1), []);
  wallet.releasedByBank = 10n;
  deepEqual(wallet.released(1), [wallet.get(cancel)]);
});

test("a cancel below a floor does not keep the wallet from asking for the rest", () => {
  const original = funded();
  const [cancel] = original.wallet.cancel(1, original.hold(original.pay(0))) as [Payment];
  original.wallet.settle(original.hold(cancel), "confirmed", 0);
  const { wallet, vote } = funded();
  wallet.settle(wallet.hold(original.pay(2 * HOUR_MS), true), "confirmed", 0);
  vote(wallet.hold(cancel, true), FATAL.slice(1));
  wallet.isListed = true;
  deepEqual(wallet.wait(2 * HOUR_MS), { for: "proofs", range: { start: 0n, end: 10n } });
});

test("copies that sign one bill in the same millisecond do not all sign the same payment", () => {
  ok(new Set(Array.from({ length: 8 }, () => funded().pay(0).terms.issuedAt)).size > 1);
});

test("a cancel with a wrong date gives way to a fresh one", () => {
  const [{ wallet, hold, pay }, yearMs] = [funded(), 365 * 24 * HOUR_MS];
  const id = hold(pay(yearMs));
  wallet.cancel(yearMs, id).map(hold);
  deepEqual(
    wallet.cancel(1, id).map(({ terms }) => terms.issuedAt),
    [1000n],
  );
});

test("a pay-back of all that is left waits for an unfinished refund", () => {
  const { wallet, hold, vote, pay } = funded();
  const [id, sale] = ["ab".repeat(32), { ...pay(0, 50n).terms, payer: terms.payee, payee: terms.payer }];
  const refund = vote(hold(wallet.payBack(0, id, sale, { amount: 20n })), SURE);
  throws(() => wallet.payBack(0, id, sale, { number: 0 }), { code: "not_signed" });
  wallet.settle(refund, "dead", 0);
  equal(wallet.payBack(0, id, sale, { number: 0 }).terms.amount, 50n);
});

test("a refund with no number is not made again once something else has finished it, and no part has number 0", () => {
  const { wallet, hold, pay } = funded();
  const [id, sale] = ["ab".repeat(32), { ...pay(0, 50n).terms, payer: terms.payee, payee: terms.payer }];
  const refund = (number?: number) => hold(wallet.payBack(0, id, sale, { amount: 20n, number }));
  throws(() => refund(0), { code: "malformed" });
  const first = refund();
  equal(refund(), first);
  wallet.settle(first, "confirmed", 0);
  throws(() => refund(), { code: "repeated" });
  deepEqual([refund(1) === first, refund(2) === first], [true, false]);
});

test("a refund that is being cancelled does not take its number for good", () => {
  const { wallet, hold, pay } = funded();
  const [id, sale] = ["ab".repeat(32), { ...pay(0, 50n).terms, payer: terms.payee, payee: terms.payer }];
  const refund = (amount: bigint) => hold(wallet.payBack(0, id, sale, { amount, number: 1 }));
  const wrong = refund(40n);
  throws(() => refund(4n), { code: "reference_taken" });
  wallet.cancel(0, wrong).map(hold);
  throws(() => refund(4n), { code: "not_signed" });
});

test("a postdated payment gets no rival until its payer cancels it", () => {
  for (const reference of ["rent", ""]) {
    const { wallet, hold } = funded();
    const id = hold(wallet.pay(24 * HOUR_MS, { payee: terms.payee, amount: 10n, reference }));
    deepEqual([wallet.wait(0), wallet.sweep(0)], [{ for: "payment", id, isPostdated: true }, []]);
    // Asking for the same bill again signs nothing new.
    if (reference) equal(hold(wallet.pay(0, { payee: terms.payee, amount: 10n, reference })), id);
    equal(wallet.payments.length, 1);

    const [cancel = "", ...others] = wallet.cancel(0, id).map(hold);
    deepEqual([others, wallet.isWithheld(id)], [[], true]);
    wallet.settle(cancel, "confirmed", 0);
    wallet.settle(id, "dead", 0);
    equal(wallet.wait(0), undefined);
  }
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
