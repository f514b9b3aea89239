// A wallet's rules and a till's together, by chance: two devices at once, crashes, old journals, held payments, split votes, a
// validator that hides its votes, and archives that lag or list nothing. The validators vote by the real rules of round 0.

import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { type Hex, type Network, type Payment, payBackOf, paymentId, Quorum } from "@tallyline/sdk";
import { isCancel, rangeOf } from "../src/protocol/payment.js";
import { covers, cutAtEdges, greatest, joined, overlap, type Range, total } from "../src/protocol/range.js";
import { areRivals } from "../src/protocol/rivals.js";
import { OrderRecord, type Received } from "../src/till/order.js";
import type { Task } from "../src/wallet/payer.js";
import { ALLOWANCE, at, Device, death, receipt, received, release } from "./device.js";
import { network as sample } from "./vectors.js";

const ALL = [0, 1, 2, 3, 4, 5];
const PRICE = 10n;
const BILLS = { rent: 30n, gas: 7n, water: 12n };
/** Three right payments for one order, and one of another amount. */
const TAKINGS = ["a1", "a2", "a3", "a4"].map((name) =>
  received(name, name === "a4" ? PRICE - 1n : PRICE, "tea"),
);
/** Five end a payment, and three are support. */
const network: Network = Object.assign(sample, { quorum: new Quorum(6, 1, 0) });

/** A payment that validators have seen. */
interface Seen {
  id: Hex;
  payment: Payment;
  voters: number[];
  noes: Set<number>;
  end?: { isConfirmed: boolean; round: number };
}

class World {
  nowMs = 0;
  up = ALL;
  isHealed = false;
  readonly seen = new Map<Hex, Seen>();
  /** A gateway may deliver any of these at any time. */
  readonly held: Payment[] = [];
  readonly #validators = ALL.map(() => ({
    ranges: [] as Range[],
    top: 0n,
    fence: 0n,
    run: null as Hex | null,
  }));

  constructor(private seed: number) {}

  below(bound: number): number {
    this.seed = (this.seed + 0x9e3779b9) | 0;
    const mixed = Math.imul(this.seed ^ (this.seed >>> 16), 0x21f0aaad);
    return (Math.imul(mixed ^ (mixed >>> 15), 0x735a2d97) >>> 12) % bound;
  }

  pick<T>(items: readonly T[]): T {
    return items[this.below(items.length)] as T;
  }

  get transfers(): Seen[] {
    return [...this.seen.values()].filter(({ end, payment }) => end?.isConfirmed && !isCancel(payment.terms));
  }

  /** The yeses that count towards a release. */
  get voids(): Seen[] {
    return [...this.seen.values()].filter(
      (it) => it.voters.length > 0 && (isCancel(it.payment.terms) || it.end?.isConfirmed === false),
    );
  }

  get released(): Range[] {
    const claims = this.voids.map(({ payment, voters }) => ({ ...rangeOf(payment.terms), voters }));
    const isReleased = (piece: Range) =>
      claims.flatMap((it) => (overlap(it, piece) ? it.voters : [])).length >= 5;
    return cutAtEdges({ start: 0n, end: 1n << 40n }, claims)
      .filter(isReleased)
      .reduce<Range[]>(joined, []);
  }

  send(payment: Payment, validators: number[]): Seen {
    const [id, { terms }, range] = [paymentId(network, payment.terms), payment, rangeOf(payment.terms)];
    const seen = this.seen.get(id) ?? { id, payment, voters: [], noes: new Set() };
    this.seen.set(id, seen);
    for (const [index, it] of this.#validators.entries()) {
      if (!validators.includes(index) || seen.voters.some((voter) => voter === index)) continue;
      const isSameRun = terms.run !== null && terms.run === it.run;
      const isFree = !it.ranges.some((taken) => overlap(taken, range));
      if (isFree && (isCancel(terms) || terms.known >= (isSameRun ? it.fence : it.top))) {
        seen.voters = [...seen.voters, index];
        it.ranges = joined(it.ranges, range);
        if (!isCancel(terms))
          Object.assign(it, {
            fence: isSameRun ? it.fence : it.top,
            run: terms.run,
            top: greatest(it.top, range.end),
          });
      } else if (!covers(it.ranges, range)) seen.noes.add(index);
    }
    if (seen.voters.length >= 5) seen.end ??= { isConfirmed: true, round: 0 };
    return seen;
  }

  /** The archives end each transfer that a quorum has voted on, in either way that has support. */
  propose(): void {
    for (const seen of this.seen.values()) {
      if (seen.end || isCancel(seen.payment.terms)) continue;
      const rivals = [...this.seen.values()].filter(
        (it) => it !== seen && areRivals(it.payment.terms, seen.payment.terms),
      );
      const noes = new Set([...seen.noes, ...rivals.flatMap(({ voters }) => voters)]).size;
      const isBeaten = rivals.some(({ end }) => end?.isConfirmed);
      if (!isBeaten && seen.voters.length + noes < 5) continue;
      seen.end = {
        isConfirmed: !isBeaten && seen.voters.length >= 3 && (noes < 3 || this.below(2) > 0),
        round: 1,
      };
    }
  }
}

/** One process: a real wallet's decisions and a real till's record of the order, with a shell that needs no network. */
class Process extends Device {
  /** Each with the payment that it returns, if it is a pay-back. */
  readonly tasks = new Map<Task, Received | undefined>();
  readonly order = new OrderRecord(
    (id) =>
      new Map(
        this.ledger
          .about(id)
          .flatMap((it) => (it.state === "confirmed" ? [[it.id, it.payment.terms] as const] : [])),
      ),
  );

  pay(reference: keyof typeof BILLS): void {
    this.tasks.set(this.bill({ reference, amount: BILLS[reference] }), undefined);
  }

  /** Hears of a payment, and pays it back if that is due. */
  take(taking: Received): void {
    const isRight = taking.terms.amount === PRICE;
    if (isRight) this.order.add(taking, this.order.payments.length);
    const { debt } = this.order.ruling(taking, isRight ? "right" : "wrong_amount", "disk");
    const whileKept =
      typeof debt === "object" && "whileKept" in debt ? [{ id: debt.whileKept, amount: PRICE }] : undefined;
    if (debt === "all" || whileKept) this.tasks.set(this.refund(taking, { number: 0, whileKept }), taking);
  }

  work(world: World): void {
    const [{ payer, ledger }, isLucky] = [this, () => world.isHealed || world.below(3) > 0];
    world.nowMs += 5000;
    const now = at(world.nowMs);
    for (const [task, step] of payer.advance(now, [...this.tasks.keys()])) {
      if ("refusal" in step) {
        equal(step.refusal.code, "none_kept");
        // A till's queue judges the payment again.
        this.take(this.tasks.get(task) as Received);
      }
      if ("refusal" in step || ("follow" in step && ledger.get(step.follow).state === "confirmed"))
        this.tasks.delete(task);
    }
    payer.sweep(now, true);
    for (const { id, payment } of [...ledger.cancels, ...ledger.transfers]) {
      if (!world.isHealed) world.held.push(payment);
      const { end } = world.send(payment, isLucky() && !ledger.calledOff.has(id) ? world.up : []);
      if (end && isLucky())
        payer.handleFate(
          now,
          end.isConfirmed ? receipt(network, payment, end.round) : death(network, payment),
        );
    }
    if (payer.wait(now)) this.read(world, isLucky);
  }

  /** An archive may leave anything out, and still claim that its list is whole. */
  read(world: World, isShown: () => boolean): void {
    const [{ payer }, now, { released }] = [this, at(world.nowMs), world];
    for (const { id, payment, voters, end } of world.seen.values()) {
      if (covers(this.ledger.settled, rangeOf(payment.terms)) || !isShown()) continue;
      if (end?.isConfirmed) payer.handleSettlement(now, receipt(network, payment, end.round));
      // Validator 5 keeps its yeses out of its log.
      else if (voters.some((voter) => voter !== 5)) payer.handleListed(at(0), id, payment);
    }
    if (released.length > 0 && isShown())
      payer.handleSettlement(now, release(network, released, world.voids));
    payer.handleListEnd(payer.doubts);
    payer.handleBank({ ...ALLOWANCE, limit: ALLOWANCE.limit + total(released) }, total(released), [
      ...this.tasks.keys(),
    ]);
  }
}

test("no run of devices and tills pays a bill twice, loses money or returns a sale", (t) => {
  let world = new World(0);
  t.mock.method(Math, "random", () => world.below(1000) / 1000);
  const [names, met] = [
    Object.keys(BILLS) as (keyof typeof BILLS)[],
    { laterReceipts: 0, releases: 0, endedUnderFaults: 0 },
  ];
  const sales = new Set<Hex | undefined>();
  for (let seed = 0; seed < 80; seed++) {
    world = new World(seed * 1_000_003);
    const [processes, snapshots] = [[new Process(network), new Process(network)], [] as Process["journal"][]];
    for (let step = 0; step < 40; step++) {
      const [index, chance] = [world.below(2), world.below(12)];
      const process = processes[index] as Process;
      snapshots.push([...process.journal]);
      if (chance === 0)
        processes[index] = new Process(network, process.journal.slice(0, -world.below(3) || undefined));
      else if (chance < 3) processes[index] = new Process(network, [...world.pick(snapshots)]);
      else if (chance === 3)
        world.up = world.pick([ALL, ALL.slice(0, 4), ALL.slice(0, 3), ALL.slice(2), ALL.slice(3)]);
      else if (chance === 4 && world.held.length > 0)
        world.send(world.pick(world.held), ALL.slice(world.below(3), 3 + world.below(4)));
      else if (chance === 5)
        for (const { id } of [...process.ledger.transfers].slice(0, 1)) process.payer.callOff(id, "owner");
      else if (chance < 9) for (const _ of "ab") process.take(world.pick(TAKINGS));
      else process.pay(world.pick(names));
      for (let rounds = world.below(3); rounds > 0; rounds--) processes[index]?.work(world);
      if (world.below(2) > 0) world.propose();
    }
    met.endedUnderFaults += Number(world.transfers.length > 0);

    // The faults end, and a device starts from the key alone. It wants all that the others did.
    [world.up, world.isHealed] = [ALL, true];
    for (const held of world.held) world.send(held, ALL);
    const last = new Process(network);
    for (const taking of TAKINGS) last.take(taking);
    for (const name of names) last.pay(name);
    for (let rounds = 0; last.tasks.size > 0 || last.payer.wait(at(world.nowMs)); rounds++) {
      ok(rounds < 60, `seed ${seed}: the wallet has not recovered`);
      last.work(world);
      world.propose();
      last.read(world, () => true);
    }

    const references = world.transfers.map(
      ({ payment: { terms } }) => payBackOf(terms)?.original ?? Buffer.from(terms.reference).toString(),
    );
    const sale = last.order.payments.find(
      (it) => last.order.ruling(it, "right", "whole").disposition === "paid",
    )?.id;
    deepEqual(
      references.sort(),
      [...names, ...TAKINGS.map(({ id }) => id).filter((id) => id !== sale)].sort(),
      `seed ${seed}: each is paid once`,
    );
    equal(last.payer.balance, ALLOWANCE.limit - 49n - 29n, `seed ${seed}: the money adds up`);
    sales.add(sale);
    met.laterReceipts += Number(world.transfers.some(({ end }) => end?.round));
    met.releases += Number(world.released.length > 0);
  }
  ok(
    sales.size === 3 && Object.values(met).every((seeds) => seeds >= 8),
    `too little happened: ${sales.size} sales, ${JSON.stringify(met)}`,
  );
});
