// Delivery: getting a proof, either way, for one signed payment.
//
// The same bytes go to every server, so no number of copies can pay twice. Only a verified proof ends the work. A
// refusal is a reason to try elsewhere and nothing more, since a gateway that says "invalid" or "dead" may be lying.

import { type BankRefusal, bankRefusalIn, ensure, TallylineError } from "../error.js";
import { ReceiptBatch, verifyVotes } from "../protocol/batch.js";
import { Body } from "../protocol/body.js";
import { bytes, decode, encode, type Hex, list } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { OutageNotice, outageLastedUntil } from "../protocol/outage.js";
import { Payment, verifyPayment } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { checkFate, type Fate, type Paid } from "../protocol/proof.js";
import type { Range } from "../protocol/range.js";
import { quickly } from "../protocol/signature.js";
import { learnKeysOnDemand } from "./amendments.js";
import { Copies, type CopiesOptions, type Keeping, type Success } from "./copies.js";
import { Distance, type DistanceMemory } from "./distance.js";
import { call, fromBase64, post } from "./http.js";
import { Lateness } from "./lateness.js";
import { Nodes } from "./nodes.js";
import { type Attempt, COPIES_IN_TIME, FIRST_DEADLINE_MS, fromARandomOne } from "./retry.js";
import { inSlices, nextTurn } from "./slices.js";
import { backoffMs, pause, Scope, until } from "./time.js";

export interface CourierOptions {
  /** Base URLs, in order of preference. By default, the network file's gateways from a random one on, and the archives while none of those helps. */
  gateways?: readonly string[];
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** Told of each attempt that brought no proof, for logs. */
  onSetback?: (server: string, error: unknown) => void;
}

export interface DeliveryOptions {
  signal?: AbortSignal;
  /** Its id, from a caller who knows it to be valid. It is then not checked again. */
  id?: string;
  /** While this is true the payment is shown to nobody, since whoever sees it can send it. Archives are asked by its id. */
  withheld?: () => boolean;
  /** It has probably ended long ago, so the archives are asked before it is sent. */
  isOld?: boolean;
  /** How long ago its bill was first sent, if that was as another payment. */
  ageMs?: number;
  /** Fills the holes that validators complain of, through the gateway that told of them. */
  fill?: (holes: Range[], gateway: string) => Promise<unknown>;
  /** It is time to ask the archives, for a reason besides lateness. It is called at most once, and always before a proof that no gateway has brought. */
  onOverdue?: () => void;
  /** A server says that validators refuse it for now. That proves nothing, and the delivery goes on. */
  onBarred?: (refusal: BankRefusal) => void;
}

/** Payments that are sent in one request. */
interface Run {
  signal: AbortSignal;
  /** Those that still want a receipt, by id. */
  unpaid: () => ReadonlyMap<Hex, Payment>;
  /** Given verified receipts, and the batch that they came in, in base64. */
  onReceipts: (receipts: Paid[], batch: string) => void;
  /** A gateway has answered, and left some without a receipt. */
  onOverdue: () => void;
}

/** One payment on its way. */
interface Delivery extends DeliveryOptions {
  id: string;
  /** The payment, encoded. */
  body: Uint8Array;
  /** Ends early if the gateways can give no proof, so that the archives are asked at once. */
  headStart: Scope;
  signal: AbortSignal;
}

type Status = { proof?: string };

/** How long an archive is asked to wait for a payment's end. A browser has few connections to each. */
const LONG_POLL_MS = 1000;
/** No honest refusal names more. */
const MAX_HOLES = 16;

export class Courier {
  readonly nodes: Nodes;
  /** The order in which gateways are tried, while they are listed. */
  #preferred: readonly string[];
  readonly #lateness = new Lateness();
  readonly #distance: Distance;

  constructor(
    private readonly network: Network,
    private readonly options: CourierOptions = {},
    memory?: DistanceMemory,
  ) {
    this.#distance = new Distance(memory);
    this.nodes = new Nodes(network, options);
    this.#preferred = options.gateways ?? fromARandomOne(this.nodes.gateways);
    learnKeysOnDemand(network, options);
    ensure(this.#gateways.length > 0, "no_gateway", "there is no gateway to pay through");
  }

  get archives(): readonly string[] {
    return this.nodes.archives;
  }

  get #gateways(): readonly string[] {
    const listed = this.nodes.gateways;
    const added = listed.filter((it) => !this.#preferred.includes(it));
    return listed.length
      ? [...this.#preferred.filter((it) => listed.includes(it)), ...added]
      : this.#preferred;
  }

  /** The servers that take payments while no gateway helps. */
  get #lastResorts(): readonly string[] {
    return this.options.gateways ? [] : this.archives;
  }

  /**
   * Opens a connection to the gateway that the next payment will use, so that the payment does not wait for the handshakes. If that
   * gateway is out of reach, not ready or slow to answer, another takes its place. It never throws. A gateway keeps an idle connection for 30 s.
   */
  async connect(signal?: AbortSignal): Promise<void> {
    const [scope, tries] = [new Scope(signal), [] as Promise<void>[]];
    for (const gateway of this.#afterALeap(this.#gateways).slice(0, COPIES_IN_TIME)) {
      const tried = this.#distance.touch(gateway, scope.signal).then(
        () => {
          if (!scope.signal.aborted) this.#prefer(gateway);
          scope.end();
        },
        (error) => this.#setback(scope, gateway, error),
      );
      tries.push(tried);
      await Promise.race([tried, pause(FIRST_DEADLINE_MS + this.#distance.leadMs(gateway), scope.signal)]);
      if (scope.signal.aborted) return;
    }
    await Promise.all(tries).finally(scope.end);
  }

  /** Tries until there is a proof or the signal aborts. Every payment to another account gets one. A cancel may not. */
  async deliver(payment: Payment, options: DeliveryOptions = {}): Promise<Fate> {
    const id = options.id ?? verifyPayment(this.network, payment);
    const scope = new Scope(options.signal);
    const headStart = new Scope(scope.signal);
    if (options.isOld) headStart.end();
    let isOverdue = false;
    const onOverdue = () => {
      if (!isOverdue && !scope.signal.aborted) options.onOverdue?.();
      isOverdue = true;
      headStart.end();
    };
    const body = encode(Payment, payment);
    const delivery = { ...options, id, body, headStart, onOverdue, signal: scope.signal };
    // With no archive to send a copy to, asking the archives is the only way past a gateway that withholds the proof.
    if (this.#lastResorts.length === 0)
      headStart.endAfter(FIRST_DEADLINE_MS + this.#distance.leadMs(this.#gateways[0] ?? ""));
    const asked = new Set<string>();
    const inquire = (resolve: (fate: Fate) => void, reject: (error: unknown) => void) => {
      const askTheRest = () => {
        for (const archive of this.archives.filter((it) => !asked.has(it))) {
          asked.add(archive);
          this.#inquire(delivery, archive).then(resolve, reject);
        }
      };
      askTheRest();
      this.network.onRelisting(askTheRest, scope.signal);
    };
    const attempts = [this.#send(delivery, payment), new Promise(inquire)];
    try {
      return await until(Promise.race(attempts), options.signal);
    } finally {
      scope.end();
    }
  }

  /** Sends a run by the retry rule, until the signal aborts. It brings only receipts. */
  async deliverAll({ signal, unpaid, onReceipts, onOverdue }: Run): Promise<void> {
    const ask = async (server: string, attempt: Attempt) => {
      const payments = unpaid();
      try {
        const path = `/v1/payments/batch?attempt=${attempt}`;
        const answer =
          payments.size > 0 && (await post(server, path, encode(Body, [...payments.values()]), signal));
        for (const batch of answer ? decode(list(bytes), answer) : []) {
          const decoded = decode(ReceiptBatch, batch);
          await nextTurn();
          const verify = await quickly(() => verifyVotes(this.network, decoded));
          const text = base64.encode(batch);
          const receipts = await inSlices(decoded.entries, (entries) =>
            quickly(() => verify(entries, payments)),
          );
          signal.throwIfAborted();
          onReceipts(receipts, text);
          if (receipts.length > 0) copies.handleProgress();
        }
        ensure(unpaid().size === 0, "refused", "some payments of a run have no receipt yet");
      } finally {
        if (!signal.aborted) onOverdue();
      }
    };
    const copies = this.#retry({ signal }, { payments: [...unpaid().values()], isHeld: false, ask });
    await until(copies.answer, signal).catch(() => {});
  }

  /** Sends a payment once, for the sake of validators that missed it. */
  async repeat(payment: Payment, gateway: string, signal?: AbortSignal): Promise<void> {
    const sent = post(gateway, "/v1/payments", encode(Payment, payment), signal);
    await sent.catch((error) => this.options.onSetback?.(gateway, error));
  }

  #send(delivery: Delivery, payment: Payment): Promise<Fate> {
    const ask = async (server: string, attempt: Attempt, signal: AbortSignal, keeping: Keeping = {}) =>
      checkFate(
        this.network,
        delivery.id,
        await this.#submit({ ...delivery, signal }, server, attempt, keeping),
      );
    const lastedMs = (notice: unknown) => {
      const until = outageLastedUntil(this.network, decode(OutageNotice, fromBase64(notice)));
      return until === undefined ? undefined : Number(until - payment.terms.issuedAt) / 1000;
    };
    return this.#retry(delivery, { payments: [payment], isHeld: true, ask, lastedMs }).answer;
  }

  /** Follows the retry rule until `ask` succeeds. */
  #retry<T>(
    { signal, ageMs = 0, isOld, withheld, onOverdue }: DeliveryOptions & { signal: AbortSignal },
    what: Pick<CopiesOptions<T>, "payments" | "isHeld" | "ask" | "lastedMs">,
  ): Copies<T> {
    const [beganMs, order] = [performance.now(), this.#gateways];
    const onSuccess = ({ gateway, first, tookMs, hasBeatenHedge }: Success) => {
      // A run takes its time wherever it goes.
      if (what.isHeld) this.#lateness.note(first, gateway, tookMs);
      if (what.isHeld && hasBeatenHedge)
        this.#distance.doubt(order[1] ?? gateway, performance.now() - beganMs);
      this.#prefer(gateway);
      this.#prefer(this.#lateness.best(this.#gateways.slice(0, COPIES_IN_TIME)) ?? gateway);
    };
    const copies = new Copies({
      ...what,
      ...{ signal, isOld, withheld, onOverdue, onSuccess },
      // The age begins when the first copy is written. No platform tells when that is, so it is estimated.
      ...{ ageMs, leadMs: this.#distance.leadMs(order[0] ?? "") },
      gateways: (isFirstLost) => (isFirstLost ? this.#afterALeap(order) : this.#gateways),
      lastResorts: () => this.#lastResorts,
      onSetback: (server, error) => this.#setback({ signal }, server, error),
    });
    this.network.onRelisting(() => copies.handleRelisting(), signal);
    return copies;
  }

  async #submit(
    { body, signal, fill, headStart, onBarred }: Delivery,
    gateway: string,
    attempt: Attempt,
    { isArchive, noticeAfterMs }: Keeping,
  ): Promise<Uint8Array> {
    try {
      // A request that may be held has no time limit. The next move ends it.
      const withinMs = attempt === "retry" || isArchive ? undefined : Infinity;
      const notice = noticeAfterMs === undefined ? "" : `&notice_after_ms=${noticeAfterMs}`;
      const path = `/v1/payments?attempt=${attempt}&hold=${!isArchive}${notice}`;
      return await this.#distance.time(gateway, post(gateway, path, body, signal, withinMs));
    } catch (error) {
      if (!(error instanceof TallylineError)) throw error;
      if (error.members.code === "dead") return fromBase64(error.members.proof);
      if (error.code === "overlaps" || error.code === "split") headStart.end();
      const refusal = bankRefusalIn(error);
      if (refusal) onBarred?.(refusal);
      if (error.code === "too_many_holes") {
        const holes = error.members.holes as { start: string; end: string }[];
        const ranges = holes
          .slice(0, MAX_HOLES)
          .map(({ start, end }) => ({ start: BigInt(start), end: BigInt(end) }));
        await fill?.(ranges, gateway);
      }
      throw error;
    }
  }

  async #inquire(delivery: Delivery, archive: string): Promise<Fate> {
    const { id, body, signal, withheld, headStart } = delivery;
    await until(new Promise(() => {}), headStart.signal).catch(() => {});
    for (let attempts = 0; ; attempts++) {
      signal.throwIfAborted();
      // Start the pause before asking, so that an archive which has held the request as it was told to is asked again at once.
      const paused = pause(Math.min(backoffMs(attempts), LONG_POLL_MS), signal);
      try {
        const { proof } = await (withheld?.()
          ? call<Status>(archive, `/v1/payments/${id}?proof=true&wait_ms=${LONG_POLL_MS}`, { signal })
          : call<Status>(archive, `/v1/payments/lookup?wait_ms=${LONG_POLL_MS}`, {
              body: { payment: base64.encode(body) },
              signal,
            }));
        if (proof) return await checkFate(this.network, id, fromBase64(proof)).finally(delivery.onOverdue);
      } catch (error) {
        this.#setback(delivery, archive, error);
      }
      await paused;
    }
  }

  /** The order for when the first is out of reach. Its payers scatter, so that its neighbour in the network file does not get them all. */
  #afterALeap(gateways: readonly string[]): readonly string[] {
    return this.options.gateways ? gateways : [...gateways.slice(0, 1), ...fromARandomOne(gateways.slice(1))];
  }

  #prefer(gateway: string): void {
    this.#preferred = [gateway, ...this.#gateways.filter((other) => other !== gateway)];
  }

  #setback({ signal }: Pick<Delivery, "signal">, server: string, error: unknown): void {
    if (!signal.aborted) this.options.onSetback?.(server, error);
  }
}
