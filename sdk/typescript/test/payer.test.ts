// A wallet's rules, one at a time.

import { deepEqual, equal, match, notEqual, ok, throws } from "node:assert/strict";
import { test } from "node:test";
import { accountOf, type Bill, NotSigned } from "@tallyline/sdk";
import { paymentId, rangeOf } from "../src/protocol/payment.js";
import type { Range } from "../src/protocol/range.js";
import { makeRequest } from "../src/protocol/request.js";
import { areRivals } from "../src/protocol/rivals.js";
import { added, type LedgerEntry } from "../src/wallet/ledger.js";
import type { Task } from "../src/wallet/payer.js";
import { Turns } from "../src/wallet/turns.js";
import { ACCOUNT, ALLOWANCE, at, Device, death, OTHER, receipt, received, release } from "./device.js";
import { network } from "./vectors.js";

const HOUR_MS = 3_600_000;
const SALE = received("ab", 50n);

class Subject extends Device {
  constructor(journal: LedgerEntry[] = []) {
    super(network, [...journal]);
  }

  /** The id of the task's payment. A wait is thrown, as a refusal is. */
  sign(task: Task, now = at(0)): string {
    const step = this.payer.advance(now, [task]).get(task);
    if (step && "follow" in step) return step.follow;
    throw step && "wait" in step ? new NotSigned(step.wait) : step?.refusal;
  }

  /** For each task its payment's id, what it waits for, or the code of its refusal. */
  signAll(tasks: Task[]): string[] {
    const steps = this.payer.advance(at(0), tasks);
    return tasks
      .flatMap((task) => steps.get(task) ?? [])
      .map((it) => ("follow" in it ? it.follow : "wait" in it ? it.wait.for : it.refusal.code));
  }

  pay = (bill: Partial<Bill> = {}, now = at(0)): string => this.sign(this.bill(bill, now), now);
  payAll = (...references: string[]): string[] =>
    this.signAll(references.map((reference) => this.bill({ reference })));
  payment = (id = "") => this.ledger.get(id).payment;
  terms = (id = "") => this.payment(id).terms;
  confirm = (id = "", round = 0): void =>
    this.payer.handleFate(at(0), receipt(network, this.payment(id), round));
  kill = (id = "", time?: bigint): void =>
    this.payer.handleFate(at(0), death(network, this.payment(id), time));

  /** An archive lists these as having a yes, and the bank has no news. */
  list(...listed: [owner: Subject, id?: string][]): void {
    for (const [owner, id = ""] of listed) this.payer.handleListed(at(0), id, owner.payment(id));
    this.payer.handleListEnd(this.payer.doubts);
    this.payer.handleBankEnd(this.payer.allowanceDoubt);
  }

  /** The new cancels. */
  sweep(now = at(0), isWhole = true): string[] {
    const before = this.ledger.payments.length;
    this.payer.sweep(now, isWhole);
    return this.ledger.payments.slice(before).map(({ id }) => id);
  }

  ranges = (ids: string[]): bigint[][] => ids.map((id) => Object.values(rangeOf(this.terms(id))));
}

test("a bill waits for the end of the one before, and says how much of the line its signer knows", () => {
  const wallet = new Subject();
  const id = wallet.pay({ reference: "rent" });
  throws(() => wallet.pay({ reference: "gas" }), { code: "not_signed", wait: { for: "payment", id } });
  wallet.confirm(id);
  const { offset, known, run } = wallet.terms(wallet.pay({ reference: "gas" }));
  deepEqual([offset, known, run], [10n, 10n, null]);
});

test("copies share a run only if they share its bills and their ranges", () => {
  const signed = ["abc", "abc", "acb", "ab"].map((references) => {
    const wallet = new Subject();
    return wallet.payAll(...references).map(wallet.terms);
  });
  const [[first, , third] = []] = signed;
  deepEqual([third?.offset, third?.known], [20n, 0n]);
  deepEqual(
    signed.map(([, second]) => first && second && areRivals(first, second)),
    [false, false, true, true],
  );
});

test("payments with no reference join a run that is under way, and no bill does", () => {
  const wallet = new Subject();
  const [first, second] = [wallet.pay(), wallet.pay()].map(wallet.terms);
  ok(first && second && !areRivals(first, second));
  throws(() => wallet.pay({ reference: "rent" }), { code: "not_signed" });
  throws(() => wallet.pay(), { code: "not_signed" }, "a bill that waits ends the run");
  throws(() => new Subject(wallet.journal).pay(), { code: "not_signed" }, "and so does a restart");
  const slow = new Subject();
  slow.pay();
  throws(() => slow.pay({}, at(HOUR_MS + 1)), { code: "not_signed" }, "and so does an hour");
});

test("one bill that is asked for twice at once has one place in a run", () => {
  const wallet = new Subject();
  const [id, ...rest] = wallet.payAll("rent", "rent", "Rent ");
  deepEqual(
    [rest, wallet.ledger.payments.length, wallet.pay({ reference: "rent" })],
    [["payment", "payment"], 1, id],
  );
});

test("a wallet spends its whole balance after a run while its bank is down", () => {
  const wallet = new Subject();
  for (const id of wallet.payAll("a", "b", "c")) wallet.confirm(id);
  throws(() => wallet.pay({ amount: 971n }), { wait: { for: "bank" } });
  wallet.pay({ amount: 970n });
  equal(wallet.payer.balance, 0n);
});

test("a bill that cannot be signed gets no range, and spoils no other", () => {
  const wallet = new Subject();
  throws(() => wallet.pay({ amount: 0n }), { code: "zero_amount" });
  throws(() => wallet.pay({ payee: ACCOUNT }), { code: "to_self" });
  throws(() => wallet.pay({ payee: accountOf(0, "00".repeat(32)) }), { code: "weak_key" });
  for (const bad of [
    { amount: -1n },
    { payee: "bob" },
    { reference: "é".repeat(46) },
    { withinMs: 4999 },
    { withinMs: Number.NaN },
  ])
    throws(() => wallet.pay(bad), { code: "malformed" });
  const bills = [{ reference: "a" }, { expiresAt: 1n }, { amount: 5000n }, { reference: "b" }];
  const [a, expired, large, b] = wallet.signAll(bills.map((bill) => wallet.bill(bill)));
  deepEqual(
    [wallet.terms(a).offset, expired, large, wallet.terms(b).offset],
    [0n, "expired", "payment", 10n],
  );
});

test("copies that sign one bill in the same instant do not sign the same payment", () => {
  notEqual(new Subject().pay({ reference: "rent" }), new Subject().pay({ reference: "rent" }));
});

test("a reference that only looks like a paid one is refused, with both shown", () => {
  const wallet = new Subject();
  wallet.confirm(wallet.pay({ reference: "Miete März" }));
  for (const reference of ["Miete März\r", "Miete März ", "Miete Ma\u0308rz", "\ufeffmiete märz"])
    throws(() => wallet.pay({ reference }), { code: "look_alike", message: /looks like "Miete März"/ });
  throws(() => wallet.pay({ reference: "Miete März\r" }), { message: /"Miete März\\r"/ });
  equal(wallet.terms(wallet.pay({ reference: "Miete Mai" })).offset, 10n);
});

test("a second cancel is the first again, and its receipt proves the payment dead", () => {
  const wallet = new Subject();
  const id = wallet.pay();
  wallet.payer.callOff(id, "owner");
  const cancels = wallet.sweep(at(1), false);
  deepEqual([wallet.ranges(cancels), wallet.sweep(at(2))], [[[0n, 10n]], []]);
  wallet.confirm(cancels[0]);
  deepEqual([wallet.ledger.get(id).state, wallet.payer.wait(at(2))], ["dead", undefined]);
});

test("a cancel that only completes a release needs no receipt, and the money waits for the bank", () => {
  const wallet = new Subject();
  const id = wallet.pay({ amount: 600n });
  wallet.payer.callOff(id, "owner");
  const [cancel = ""] = wallet.sweep();
  const yeses = [id, cancel].map((it, half) => ({
    payment: wallet.payment(it),
    voters: [0, 1, 2, 3, 4].map((voter) => voter + 5 * half),
  }));
  wallet.payer.handleSettlement(at(0), release(network, [{ start: 0n, end: 600n }], yeses));
  deepEqual(
    wallet.ledger.payments.map(({ state }) => state),
    ["dead", "released"],
  );
  const again = wallet.bill({ amount: 600n });
  wallet.payer.handleBank(ALLOWANCE, 0n, [again]);
  throws(() => wallet.sign(again), { wait: { for: "release" } });
  equal(wallet.payer.balance, 1000n);
  wallet.payer.handleBank({ ...ALLOWANCE, limit: 1600n }, 600n);
  deepEqual([wallet.payer.balance, wallet.terms(wallet.sign(again)).offset], [1000n, 600n]);
});

test("a sweep waits for what is open, reaches every yes, and is cut at the edges of what is dead", () => {
  const [wallet, other] = [new Subject(), new Subject()];
  const [own, theirs] = [wallet.pay(), other.pay({ amount: 50n })];
  wallet.kill(own);
  deepEqual([wallet.payer.wait(at(0)), wallet.sweep()], [{ for: "history" }, []]);
  wallet.list([wallet, own], [other, theirs]);
  deepEqual([wallet.payer.wait(at(0)), wallet.sweep()], [{ for: "payment", id: theirs }, []]);
  wallet.kill(theirs);
  wallet.list();
  deepEqual(wallet.sweep(at(0), false), [], "nothing is cancelled while nobody wants to pay");
  deepEqual(wallet.ranges(wallet.sweep()), [
    [0n, 10n],
    [10n, 50n],
  ]);
});

test("a list that was asked for before the last sign of another copy does not end the doubt", () => {
  const wallet = new Subject();
  const [id, { doubts }] = [wallet.pay(), wallet.payer];
  wallet.confirm(id, 1);
  wallet.payer.handleListEnd(doubts);
  deepEqual(wallet.payer.wait(at(0)), { for: "history" });
});

test("a wallet whose payments keep dying pauses before it reads the history, and not after", (t) => {
  t.mock.method(Math, "random", () => 0.5);
  const wallet = new Subject();
  wallet.kill(wallet.pay());
  wallet.list();
  wallet.kill(wallet.pay());
  deepEqual(
    [0, 1000].map((ms) => wallet.payer.wait(at(ms))?.for),
    ["turn", "history"],
  );
});

test("a floor does not stand in for the proofs that an archive leaves out", () => {
  const [wallet, original] = [new Subject(), new Subject()];
  const rent = original.pay({ reference: "rent" });
  wallet.payer.allow({ ...ALLOWANCE, floor: 10n });
  throws(() => wallet.pay({ reference: "rent" }), {
    wait: { for: "proofs", range: { start: 0n, end: 10n } },
  });
  deepEqual(wallet.sweep(), []);
  wallet.payer.handleSettlement(at(0), receipt(network, original.payment(rent)));
  equal(wallet.pay({ reference: "rent" }), rent);
});

test("a journal in which an earlier release skipped lost history pays on from there", () => {
  const wallet = new Subject();
  wallet.payer.allow({ ...ALLOWANCE, floor: 20n });
  wallet.payer.record({ skipped: "20" });
  for (const it of [new Subject(wallet.journal), wallet]) {
    it.list();
    const { offset, known } = it.terms(it.pay());
    deepEqual([offset, known], [20n, 20n]);
  }
});

test("a hole is filled only where the line is settled", () => {
  const wallet = new Subject();
  wallet.confirm(wallet.pay());
  wallet.pay();
  const cancels = wallet.payer.fill(at(0), [
    { start: 5n, end: 500n },
    { start: 10n, end: 20n },
    { start: 9n, end: 2n },
  ]);
  deepEqual(
    cancels.map(({ terms }) => [terms.payee, terms.offset, terms.amount]),
    [[ACCOUNT, 5n, 5n]],
  );
});

test("a slow clock is put right by the noes, and the range is used again with no archive", () => {
  const wallet = new Subject();
  const task = wallet.bill({ reference: "rent" });
  wallet.kill(wallet.sign(task), at(5 * HOUR_MS).time);
  const { offset, issuedAt } = wallet.terms(wallet.sign(task));
  deepEqual([offset, issuedAt], [0n, at(5 * HOUR_MS).time]);
});

test("a payment of a fast clock is cancelled with a right date, and its bill is signed again", () => {
  const [wallet, fast] = [new Subject(), { ...at(24 * HOUR_MS), steadyMs: 0 }];
  const task = wallet.bill({ reference: "rent" }, fast);
  const id = wallet.sign(task, fast);
  wallet.payer.callOffBarred(fast, undefined);
  deepEqual([wallet.sweep(fast), wallet.sign(task, fast)], [[], id]);
  wallet.payer.callOffBarred(fast, at(0).time);
  const [cancel] = wallet.sweep(fast);
  wallet.confirm(cancel);
  deepEqual(
    [cancel, wallet.sign(task, fast)].map((it) => wallet.terms(it).issuedAt),
    [at(0).time, at(0).time],
  );
});

test("a cancel with a wrong date gives way to a fresh one", () => {
  const wallet = new Subject();
  wallet.payer.callOff(wallet.pay(), "owner");
  wallet.sweep(at(24 * HOUR_MS));
  deepEqual(
    wallet.sweep(at(1)).map((id) => wallet.terms(id).issuedAt),
    [at(1).time],
  );
});

test("a cancel under a generation that is revoked gives way to a fresh one", () => {
  const wallet = new Subject();
  wallet.payer.callOff(wallet.pay(), "owner");
  wallet.sweep();
  wallet.payer.allow({ ...ALLOWANCE, generation: 7n });
  deepEqual(
    wallet.sweep().map((id) => wallet.terms(id).allowance.generation),
    [7n],
  );
});

test("after a quorum of noes the bank has 300 ms to replace the allowance, and an earlier answer does not count", () => {
  const wallet = new Subject();
  const { payer } = wallet;
  wallet.kill(wallet.pay());
  payer.handleListEnd(payer.doubts);
  payer.handleBankEnd(undefined);
  deepEqual([payer.wait(at(299)), payer.wait(at(300))], [{ for: "allowance" }, undefined]);
  payer.handleBank({ ...ALLOWANCE, generation: 7n }, 0n);
  payer.handleBankEnd(payer.allowanceDoubt);
  equal(wallet.terms(wallet.pay()).allowance.generation, 7n);
});

test("a deadline does not move when its bill is signed again, and nothing is signed with under a second left", () => {
  const wallet = new Subject();
  const task = wallet.bill({ withinMs: 8000 });
  for (const ms of [0, 3000, 7000]) {
    const id = wallet.sign(task, at(ms));
    equal(wallet.terms(id).deadline, at(8000).time);
    wallet.kill(id);
    wallet.list();
  }
  throws(() => wallet.sign(task, at(7001)), { code: "expired" });
});

test("a deadline holds through sleep, and through a clock that is set back", () => {
  for (const later of [
    { ...at(45_000), steadyMs: 500 },
    { ...at(500), steadyMs: 45_000 },
  ]) {
    for (const stage of ["unsigned", "signed", "signed by the network's time"]) {
      const wallet = new Subject();
      if (stage.endsWith("time")) wallet.payer.handleTime(at(0), at(-HOUR_MS).time);
      const task = wallet.bill({ withinMs: 20_000 }, wallet.payer.corrected(at(0)));
      if (stage !== "unsigned") wallet.kill(wallet.sign(task));
      wallet.list();
      throws(() => wallet.sign(task, later), { code: "expired" }, stage);
    }
  }
});

test("money is said to be lacking only by a bank that lacks no credit", () => {
  const wallet = new Subject();
  const task = wallet.bill({ amount: 1001n });
  wallet.payer.handleBank(ALLOWANCE, 0n, [task]);
  wallet.payer.horizon = at(0).time;
  throws(() => wallet.sign(task), { wait: { for: "bank" } });
  throws(() => wallet.sign(task, at(6000)), { code: "catching_up", members: { atLeast: 1000n } });
  wallet.payer.horizon = undefined;
  throws(() => wallet.sign(task, at(6000)), { code: "insufficient" });
});

test("a bill that finds a prepared payment asks whether that has gone back", () => {
  const wallet = new Subject();
  const preparing = wallet.bill({ reference: "rent" }, at(0), true);
  const id = wallet.sign(preparing);
  deepEqual(
    [preparing.repeats(id), new Subject(wallet.journal).bill({ reference: "rent" }).repeats(id)],
    [false, true],
  );
});

test("a bill needs 5 s when it is asked for, and may spend all but one of them on catching up", () => {
  const wallet = new Subject();
  throws(() => wallet.pay({ expiresAt: at(4999).time }), { code: "expired" });
  const task = wallet.bill({ expiresAt: at(5000).time });
  equal(wallet.terms(wallet.sign(task, at(4000))).deadline, at(5000).time);
});

test("no payment joins a run while 16,384 are open", () => {
  const wallet = new Subject();
  const join = (count: number) => {
    const { run } = wallet.payer.plan(
      at(0),
      Array.from({ length: count }, () => wallet.bill({ amount: 1n })),
    );
    return (
      run?.commit(
        run.terms.map((terms) => added(paymentId(network, terms), { terms, signature: "00".repeat(64) })),
      )?.length ?? 0
    );
  };
  wallet.payer.allow({ ...ALLOWANCE, limit: 20_000n });
  const joined = Array.from({ length: 34 }, () => join(500));
  deepEqual([joined.slice(-3), wallet.ledger.transfers.size], [[500, 384, 0], 16_384]);
});

test("a request's reference gives the dates, even if it is typed by hand on a slow clock", () => {
  const wallet = new Subject();
  const { reference } = makeRequest("00".repeat(32), OTHER, 10n, {
    stem: "tea",
    expiresAt: at(70_000).time,
    lifetimeS: 60,
  });
  const { issuedAt, deadline } = wallet.terms(wallet.pay({ reference }));
  deepEqual([issuedAt, deadline], [at(10_000).time, at(70_000).time]);
});

test("a pay-back is declined for lack of money only once the bank has been asked", () => {
  const wallet = new Subject();
  wallet.confirm(wallet.pay({ amount: 1000n }));
  const payBack = wallet.refund(SALE, { number: 0 });
  throws(() => wallet.sign(payBack), { wait: { for: "bank" } });
  wallet.payer.handleBank(ALLOWANCE, 0n, [payBack]);
  throws(() => wallet.sign(payBack), { code: "insufficient" });
});

test("a bank's return is no refund of the shop's, and counts against the payment", () => {
  for (const [amount, number] of [
    [20n, 1],
    [25n, 1],
    [20n, undefined],
  ] as const) {
    const [bank, shop] = [new Subject(), new Subject()];
    const signed = bank.payment(bank.sign(bank.refund(SALE, { amount: 20n })));
    const allowance = { ...ALLOWANCE, signer: network.bankKey(0, 0) };
    const returned = receipt(network, { ...signed, terms: { ...signed.terms, allowance } });
    shop.payer.handleListed(at(0), returned.id, returned.payment);
    shop.payer.handleFate(at(0), returned);
    shop.list();
    const id = shop.sign(shop.refund(SALE, { amount, number }));
    notEqual(id, returned.id);
    shop.confirm(id);
    throws(() => shop.sign(shop.refund(SALE, { amount: 11n, number: 3 })), { code: "too_much" });
  }
});

test("a pay-back of all that is left waits for an unfinished refund", () => {
  const wallet = new Subject();
  const refund = wallet.sign(wallet.refund(SALE, { amount: 20n }));
  throws(() => wallet.sign(wallet.refund(SALE, { number: 0 })), { code: "not_signed" });
  wallet.kill(refund);
  wallet.list();
  equal(wallet.terms(wallet.sign(wallet.refund(SALE, { number: 0 }))).amount, 50n);
});

test("a refund with no number is not made again once something else has finished it", () => {
  const wallet = new Subject();
  const refund = (number?: number) => wallet.sign(wallet.refund(SALE, { amount: 20n, number }));
  const first = refund();
  equal(refund(), first);
  wallet.confirm(first);
  throws(() => refund(), { code: "repeated" });
  deepEqual([refund(1) === first, refund(2) === first], [true, false]);
});

test("a duplicate that has begun to go back is not kept, and the rest of it follows", () => {
  const [wallet, second] = [new Subject(), received("cd", 50n)];
  const turnDown = (original: typeof SALE, { id }: typeof SALE, amount?: bigint) =>
    wallet.sign(wallet.refund(original, { amount, number: 0, whileKept: [{ id, amount: 50n }] }));
  const parts = [20n, 20n, undefined].map((amount) => {
    const id = turnDown(SALE, second, amount);
    wallet.confirm(id);
    throws(() => turnDown(second, SALE), { code: "none_kept" });
    return [wallet.terms(id).reference.at(-1), wallet.terms(id).amount].join();
  });
  deepEqual(parts, ["0,20", "1,20", "2,10"]);
});

test("a refund that is being cancelled takes neither its number nor its amount", () => {
  const wallet = new Subject();
  const refund = (amount: bigint, number?: number) => wallet.sign(wallet.refund(SALE, { amount, number }));
  wallet.payer.callOff(refund(40n, 1), "owner");
  for (const number of [1, 2, undefined]) throws(() => refund(30n, number), { code: "not_signed" });
  wallet.confirm(wallet.sweep()[0]);
  wallet.confirm(refund(30n, 1));
  throws(() => refund(4n, 1), { code: "reference_taken" });
  throws(() => refund(21n), { code: "too_much", message: /only 0.20 EUR/ });
});

test("of two payments for one order, one run does not pay back both", () => {
  const [wallet, second] = [new Subject(), received("cd", 50n)];
  const tasks = [[SALE, second] as const, [second, SALE] as const].map(([original, { id }]) =>
    wallet.refund(original, { number: 0, whileKept: [{ id, amount: 50n }] }),
  );
  const [first = "", refusal] = wallet.signAll(tasks);
  match(first, /^[0-9a-f]{64}$/);
  equal(refusal, "none_kept");
});

test("a restart with a fast clock forgets no payment whose call was cut short", () => {
  const killed = new Subject();
  const id = killed.sign(killed.bill());
  killed.payer.handleFate(at(0), receipt(network, killed.ledger.get(id).payment));
  const phone = new Subject(killed.journal);
  phone.payer.handleRestart();
  throws(() => phone.sign(phone.bill()), { code: "repeated" });
  notEqual(phone.sign(phone.bill({}, at(2 * HOUR_MS)), at(2 * HOUR_MS)), id);
});

test("the hour in which a bill is a repeat runs from its receipt, however slow the clock was", () => {
  const slow = new Subject();
  const id = slow.sign(slow.bill());
  slow.payer.setAbandoned(id, true);
  const timestamp = at(HOUR_MS - 60_000).time;
  slow.payer.handleFate(at(0), { ...receipt(network, slow.ledger.get(id).payment), timestamp });
  const [phone, later] = [new Subject(slow.journal), at(HOUR_MS + 1000)];
  deepEqual(phone.bill({}, later).judge(later), { follow: id });
});

/** A device that has lost a run every so many milliseconds to another's bills of 100, until it has knocked. */
function afterKnock(everyMs: number) {
  const [quick, slow] = [new Subject(), new Subject()];
  const rent = slow.bill({ reference: "rent" });
  const knocks = () => [...slow.ledger.cancels].map(({ payment }) => payment.terms.offset);
  const lap = (amount: bigint, ms: number) => {
    const id = quick.pay({ amount });
    quick.confirm(id);
    slow.payer.handleSettlement(at(ms - everyMs), receipt(network, quick.payment(id)));
    slow.list();
    slow.payer.advance(at(ms), [rent]);
  };
  slow.sign(rent);
  let losses = 0;
  while (knocks().length === 0) lap(100n, everyMs * ++losses);
  return { slow, losses, knocks, lap: (amount: bigint) => lap(amount, everyMs * losses) };
}

test("a device knocks after four lost runs, or after two that took seconds", (t) => {
  t.mock.method(Math, "random", () => 0);
  deepEqual([afterKnock(100).losses, afterKnock(2000).losses], [4, 2]);
});

test("a device knocks again, nearer, if the other's bills shrink", (t) => {
  t.mock.method(Math, "random", () => 0);
  const { knocks, lap } = afterKnock(100);
  lap(100n);
  deepEqual(knocks(), [600n]);
  lap(1n);
  lap(1n);
  deepEqual(knocks(), [600n, 503n]);
});

test("an old knock holds up only an account that is being paid from", (t) => {
  t.mock.method(Math, "random", () => 0);
  const [knock] = afterKnock(100).slow.ledger.cancels;
  ok(knock);
  const waitAt = (ms: number, paidMs: number) => {
    const third = new Subject();
    third.confirm(third.pay({}, { ...at(paidMs), steadyMs: 0 }));
    const restarted = new Subject(third.journal);
    restarted.payer.handleSettlement(at(ms), receipt(network, knock.payment));
    return restarted.payer.wait(at(ms))?.for;
  };
  deepEqual([waitAt(1000, -60_000), waitAt(60_000, 59_000), waitAt(60_000, 0)], ["turn", "turn", "sweep"]);
});

test("a knock that dies with no yes leaves nothing to cancel", (t) => {
  t.mock.method(Math, "random", () => 0);
  const { slow } = afterKnock(100);
  slow.list();
  deepEqual(slow.payer.wait(at(1000)), { for: "sweep" });
  for (const { id } of [...slow.ledger.cancels]) slow.kill(id);
  slow.list();
  equal(slow.payer.wait(at(1000)), undefined);
});

test("no nearer knock lies beyond a limit that has fallen", (t) => {
  t.mock.method(Math, "random", () => 0);
  const { slow, knocks, lap } = afterKnock(100);
  lap(100n);
  slow.payer.allow({ ...ALLOWANCE, generation: 7n, limit: 502n });
  lap(1n);
  deepEqual(knocks(), [600n]);
});

test("cancelling in steps leaves the bank time to clear the line", () => {
  const wallet = new Subject();
  wallet.payer.record({ top: "900" });
  const stepsAt = (ms: number) => {
    for (let steps = 0; ; steps++) {
      wallet.payer.allow({ ...ALLOWANCE, generation: 7n, limit: wallet.ledger.known + 5n });
      const [cancel] = wallet.sweep(at(ms));
      if (!cancel) return steps;
      wallet.confirm(cancel);
    }
  };
  deepEqual([0, 999, 1000].map(stepsAt), [16, 0, 16]);
});

test("a device whose notes keep losing knocks", (t) => {
  t.mock.method(Math, "random", () => 0);
  const [quick, slow] = [new Subject(), new Subject()];
  for (let losses = 0; losses < 4; losses++) {
    ok(slow.payer.signNote(at(0), Uint8Array.of(1)));
    const id = quick.pay();
    quick.confirm(id);
    slow.payer.handleSettlement(at(0), receipt(network, quick.payment(id)));
  }
  equal(slow.payer.signNote(at(0), Uint8Array.of(1)), undefined);
  deepEqual(
    [...slow.ledger.cancels].map(({ payment }) => payment.terms.reference[0]),
    [0xfb],
  );
});

test("a knock lies twice as far ahead after one that came too late, until a turn is won", () => {
  const turns = new Turns();
  const line = { known: 0n, spent: 0n, released: [] as Range[] };
  /** Each lost run shows one payment, though the other device makes twenty while a knock is on its way. */
  const nextLead = (room = 1000n) => {
    for (; ; line.known++, line.spent++) {
      const point = turns.pollKnock(0, line, room)?.point;
      if (point === undefined) turns.handleRun(0, line.spent);
      else {
        const lead = point - line.known;
        if (lead > 20n) line.released.push({ start: point, end: point + 1n });
        [line.known, line.spent] = [line.known + 100n, line.spent + 99n];
        return lead;
      }
    }
  };
  deepEqual(
    Array.from({ length: 7 }, () => nextLead()),
    [2n, 4n, 8n, 16n, 32n, 2n, 4n],
  );
  equal(nextLead(10n), 5n);
  turns.handleWin();
  equal(nextLead(), 2n);
});

test("a device that reads at a hundredth of another's pace asks for a turn", { todo: "an open bug" }, () => {
  const turns = new Turns();
  const knocks = Array.from({ length: 100 }, (_, look) => {
    const known = BigInt(look);
    return turns.pollOutrun(
      300 * look,
      { known, spent: known, released: [] },
      100n * (known + 1n),
      1_000_000n,
    );
  });
  ok(knocks.some(Boolean), "it is shut out");
});
