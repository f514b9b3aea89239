// A till's requests and its wallet's rules together, by chance: two runs at once, crashes, old journals, held payments, a validator
// that hides its votes, and archives that lag or lie. The validators vote by the real rule.

import { deepEqual, ok } from "node:assert/strict";
import { test } from "node:test";
import type { Outcome } from "../src/client/outcome.js";
import { type RequestEntry, Requests } from "../src/client/requests.js";
import { NotSigned, type Wait, WalletState } from "../src/client/state.js";
import { Quorum } from "../src/protocol/bounds.js";
import type { Hex } from "../src/protocol/codec.js";
import type { Network } from "../src/protocol/network.js";
import { payBackOf } from "../src/protocol/payback.js";
import { accountOf, compete, type Payment, paymentId, rangeOf } from "../src/protocol/payment.js";
import type { Paid } from "../src/protocol/proof.js";
import { SecretKey } from "../src/protocol/signature.js";
import { network as sample } from "./vectors.js";

const [ALL, LIAR, PRICE, TEA] = [[0, 1, 2, 3, 4, 5], 5, 10n, "tea.aaaaaaaaaaaaa"];
const [START_MS, EXPIRY_MS] = [1_800_000_000_000, 1_800_000_600_000];
/** Five confirm and three kill. The accounts are at an added bank, whose allowances only validators check. */
const network: Network = Object.assign(sample, { quorum: new Quorum(6, 1, 0), refusal: () => undefined });
const key = new SecretKey("01".repeat(32));
const [account, customer] = [
  accountOf(99, key.publicKey),
  accountOf(99, new SecretKey("02".repeat(32)).publicKey),
];

/** Three right payments and one of another amount. The same payment's receipts differ in how many votes were in time. */
const RECEIPTS = (
  [
    ["a1", PRICE, 5],
    ["a2", PRICE, 2],
    ["a2", PRICE, 1],
    ["a3", PRICE, 0],
    ["a4", PRICE - 1n, 5],
  ] as const
).map(([id, amount, early]) => {
  const terms = { payer: customer, payee: account, amount, reference: new TextEncoder().encode(TEA) };
  const votes = ALL.slice(1).map((voter) => BigInt(voter <= early ? START_MS : EXPIRY_MS) * 1000n);
  return { id: id.repeat(32), payment: { terms }, votes } as unknown as Paid;
});

type Change = (state: WalletState) => unknown;

/** The validators' logs, and all that any run has said or done. */
class World {
  nowMs = START_MS;
  up = ALL;
  isHealed = false;
  readonly stamped = new Map<Hex, { payment: Payment; voters: number[] }>();
  /** A gateway may deliver any of these at any time. */
  readonly signed: Payment[] = [];
  readonly outcomes: Outcome[] = [];
  readonly sales = new Set<Hex>();
  readonly unwanted = new Set<Hex>();

  constructor(private seed: number) {}

  below(bound: number): number {
    this.seed = (this.seed + 0x9e3779b9) | 0;
    const mixed = Math.imul(this.seed ^ (this.seed >>> 16), 0x21f0aaad);
    return (Math.imul(mixed ^ (mixed >>> 15), 0x735a2d97) >>> 12) % bound;
  }

  pick<T>(items: readonly T[]): T {
    return items[this.below(items.length)] as T;
  }

  send(payment: Payment, validators: number[]): void {
    const id = paymentId(network, payment.terms);
    const { voters } = this.stamped.get(id) ?? { voters: [] };
    const barred = [...this.stamped.values()].filter(
      ({ payment: { terms } }) => terms.floor > payment.terms.offset || compete(terms, payment.terms),
    );
    const fresh = validators.filter(
      (it) => ![{ voters }, ...barred].some(({ voters }) => voters.some((voter) => voter === it)),
    );
    if (fresh.length > 0) this.stamped.set(id, { payment, voters: [...voters, ...fresh] });
  }

  rivals(id: Hex, payment: Payment) {
    return [...this.stamped].filter(
      ([other, it]) => other !== id && compete(it.payment.terms, payment.terms),
    );
  }

  isDead(id: Hex, payment: Payment): boolean {
    return this.rivals(id, payment).flatMap(([, { voters }]) => voters).length >= 3;
  }

  /** The pay-backs of a payment that can never be proved dead. With four votes of six, a liar can give one a receipt. */
  timesReturned(original: Hex): number {
    return [...this.stamped.values()].filter(
      ({ payment, voters }) => payBackOf(payment.terms)?.original === original && voters.length >= 4,
    ).length;
  }
}

/** One process: the real requests, and the real state of a wallet with a shell that needs no network. */
class Run {
  readonly state = new WalletState(network, key, account);
  readonly requests: Requests;

  constructor(
    private readonly world: World,
    readonly log: Change[],
    readonly journal: RequestEntry[],
  ) {
    this.state.allow({ limit: 1n << 60n, signature: "00".repeat(64) });
    for (const change of log) change(this.state);
    this.state.isListed = false;
    const write = async (entry: RequestEntry) => void journal.push(entry);
    this.requests = new Requests({
      network,
      account,
      archives: ["http://north", "http://south"],
      signal: new AbortController().signal,
      writers: [{ write, saved: async () => {} }],
      onChange: () => {},
      onReopened: () => {},
      wallet: { referenceFor: () => TEA, keep: async (proposal) => this.#keep(proposal) },
    });
  }

  /** A request that the journal lacks is opened again, with a new expiry. */
  static async start(world: World, log: Change[], journal: RequestEntry[], expiresInMs = 20_000) {
    const run = new Run(world, [...log], [...journal]);
    await run.requests.load([[{ paidBackUntil: 0 }, ...journal]]);
    await run.requests.open({ amount: PRICE, reference: "tea", expiresInMs });
    return run;
  }

  async advance(): Promise<Outcome | undefined> {
    const outcome = await this.requests.outcome(this.requests.get("tea"));
    if (outcome) this.world.outcomes.push(outcome);
    return outcome;
  }

  /** Reports a payment, and pays it back if that is due. */
  async take(paid: Paid): Promise<void> {
    if ((await this.requests.dispose(paid)) === "paid") this.world.sales.add(paid.id);
    const refund = await this.requests.payBack(paid).catch(async (error) => {
      deepEqual(error.code, "undecided");
      await this.advance();
    });
    if (!refund) return;
    this.world.unwanted.add(paid.id);
    this.#confirm(() => this.state.payBack(Date.now(), paid.id, paid.payment.terms, refund));
  }

  #keep(proposal: Hex): Hex {
    const proves = this.world.isHealed || this.world.below(2) > 0;
    const dead = () => this.state.payments.filter((it) => proves && this.world.isDead(it.id, it.payment));
    const keep = this.#confirm(() =>
      this.state.keep(
        Date.now(),
        proposal,
        dead().map(({ id }) => id),
      ),
    );
    if (!keep) throw new Error("it has no receipt yet");
    return Buffer.from(keep.terms.reference).toString("hex");
  }

  /** Works for a while, as a wallet does, to have what `decide` signs confirmed. */
  #confirm(decide: () => Payment): Payment | undefined {
    const { world, state } = this;
    for (let steps = world.isHealed ? 60 : 1 + world.below(7); steps > 0; steps--) {
      world.nowMs += 1000 * (1 + world.below(7));
      this.#endWhatIsOver();
      try {
        const { id, payment, state: progress } = state.get(this.#hold(decide(), false));
        if (progress === "confirmed") return payment;
        world.signed.push(payment);
        if (world.isHealed || world.below(4) > 0) this.#deliver(id, world.below(2) > 0);
      } catch (error) {
        if (!(error instanceof NotSigned)) throw error;
        this.#work(error.wait);
      }
    }
    return undefined;
  }

  #work(wait: Wait): void {
    const { world, state } = this;
    if (wait.for === "payment") for (const { id } of state.pending) this.#deliver(id, false);
    else if (wait.for === "sweep") for (const cancel of state.sweep(Date.now())) this.#hold(cancel, false);
    else {
      if (world.isHealed || world.below(2) > 0)
        for (const [, it] of world.stamped) this.#hold(it.payment, true);
      const above = state.aboveAll;
      if (state.isBehind && !state.isListed) this.#note((it) => it.skip(above));
      state.isListed = true;
    }
  }

  /** The liar may complete a receipt for this wallet alone. */
  #deliver(id: Hex, withLiar: boolean): void {
    const [{ world, state }, { payment }] = [this, this.state.get(id)];
    if (!state.isWithheld(id)) world.send(payment, world.up);
    const logged = world.stamped.get(id)?.voters ?? [];
    this.#count(id, withLiar && logged.length === 4 ? [...new Set([...logged, LIAR])] : logged);
    if (!world.isDead(id, payment)) return;
    for (const [, rival] of world.rivals(id, payment))
      this.#count(this.#hold(rival.payment, true), rival.voters);
    if (!state.awaitsRelease(id)) this.#settle(id, "dead");
  }

  #count(id: Hex, voters: number[]): void {
    this.#note((it) => it.line.vote(id, rangeOf(it.get(id).payment.terms), voters));
    if (voters.length >= 5) this.#settle(id, "confirmed");
  }

  #endWhatIsOver(): void {
    const { state } = this;
    if (state.isBehind && state.isListed && !state.untaken)
      this.#note((it) => Object.assign(it, { isBehind: false }));
    state.releasedByBank = state.releasedTotal;
    for (const { id } of state.released(Date.now())) this.#settle(id, "released");
  }

  #settle(id: Hex, end: "confirmed" | "dead" | "released"): void {
    const atMs = Date.now();
    if (this.state.get(id).state === "pending") this.#note((it) => it.settle(id, end, atMs));
  }

  #hold(payment: Payment, isAdopted: boolean): Hex {
    const id = paymentId(network, payment.terms);
    if (!this.state.has(id)) this.#note((it) => it.hold(payment, isAdopted));
    return id;
  }

  #note(change: Change): void {
    change(this.state);
    this.log.push(change);
  }
}

test("no run of tills gives two outcomes or returns a sale", async (t) => {
  let world = new World(0);
  t.mock.method(Date, "now", () => world.nowMs);
  t.mock.method(Math, "random", () => world.below(1000) / 1000);
  // No archive lists a payment. Each claims to have everything, or lags and then goes away.
  t.mock.method(globalThis, "fetch", async (url: string) => {
    if (url.includes("cancels_of")) return Response.json({ code: "catching_up" }, { status: 503 });
    const [caught_up_to, horizon] = [world.pick([0, 2 ** 52]), world.pick([null, null, null, 2 ** 52])];
    return Response.json({ payments: [], next: null, caught_up_to, horizon });
  });
  const ends = new Map<string, number>();
  for (let seed = 0; seed < 80; seed++) {
    world = new World(seed * 1_000_003);
    const first = await Run.start(world, [], [], EXPIRY_MS - START_MS);
    const runs = [first, await Run.start(world, [], first.journal)];
    const [logs, journals] = [[] as Change[][], [] as RequestEntry[][]];
    world.nowMs = world.pick([START_MS, EXPIRY_MS]);
    for (let step = 0; step < 40; step++) {
      const [at, chance] = [world.pick([0, 0, 0, 1]), world.below(12)];
      const run = runs[at] as Run;
      logs.push([...run.log]);
      journals.push([...run.journal]);
      if (chance === 0) {
        // A crash, with or without the last writes.
        const cut = <T>(entries: T[]) => entries.slice(0, Math.max(0, entries.length - world.below(3)));
        runs[at] = await Run.start(world, cut(run.log), cut(run.journal));
      } else if (chance < 3) {
        // Each journal goes back to a time of its own.
        runs[at] = await Run.start(world, world.pick(logs), world.pick([world.pick(journals), []]));
      } else if (chance === 3) {
        world.up = world.pick([ALL, ALL.slice(0, 4), ALL.slice(0, 4), ALL.slice(2), ALL.slice(0, 2)]);
      } else if (chance === 4) {
        const held = world.signed.length > 0 && world.pick(world.signed);
        if (held) world.send(held, ALL.slice(world.below(3), 3 + world.below(4)));
      } else if (chance < 8) await run.take(world.pick(RECEIPTS));
      else await run.advance();
    }

    // The faults end, and a till starts from the key alone.
    [world.up, world.isHealed] = [ALL, true];
    for (const held of world.signed) world.send(held, ALL);
    const [last, wasOver] = [
      await Run.start(world, [(it) => it.fallBehind()], []),
      world.outcomes.length > 0,
    ];
    for (const paid of RECEIPTS) await last.take(paid);
    const end = await last.advance();

    for (const outcome of world.outcomes) deepEqual(outcome, end, `seed ${seed}: two outcomes`);
    ok(![...world.sales].some((id) => world.unwanted.has(id)), `seed ${seed}: a sale was called unwanted`);
    ok(end, `seed ${seed}: the request has not ended`);
    const sale = end.state === "paid" ? end.id : "expired";
    for (const { id } of RECEIPTS) {
      const [isKept, timesReturned] = [world.sales.has(id), world.timesReturned(id)];
      deepEqual(
        [isKept, timesReturned],
        [id === sale, Number(id !== sale)],
        `seed ${seed}: kept, and returned`,
      );
    }
    ends.set(sale, (ends.get(sale) ?? 0) + Number(wasOver));
  }
  ok(
    [...ends.values()].filter((count) => count >= 8).length >= 3,
    `too few ended under faults: ${[...ends]}`,
  );
});
