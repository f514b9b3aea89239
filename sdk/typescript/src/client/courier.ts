// Delivery: getting a proof, either way, for one signed payment.
//
// The same bytes go to every server, so no number of copies can pay twice. Only a verified proof ends the work. A
// refusal is a reason to try elsewhere and nothing more, since a gateway that says "invalid" or "dead" may be lying.

import { base64 } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { encode } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { Payment, verifyPayment } from "../protocol/payment.js";
import { type Fate, verifyFate } from "../protocol/proof.js";
import type { Range } from "../protocol/range.js";
import { call, fromBase64 } from "./http.js";
import { backoffMs, pause, Scope, until } from "./time.js";

export interface CourierOptions {
  /** Base URLs, in order of preference. By default, the network file's gateways from a random one on. */
  gateways?: readonly string[];
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** How long the first gateway has before a second gets the payment too. 250 by default. */
  hedgeAfterMs?: number;
  /** Told of each attempt that brought no proof, for logs. */
  onSetback?: (server: string, error: unknown) => void;
}

export interface DeliveryOptions {
  signal?: AbortSignal;
  /** While this is true the payment is not sent, and only archives are asked. */
  withheld?: () => boolean;
  /** Sends again the payments in the holes that validators complain of. */
  fill?: (holes: Range[]) => Promise<unknown>;
}

/** One payment on its way. */
interface Errand extends DeliveryOptions {
  id: string;
  body: { payment: string };
  signal: AbortSignal;
  /** The gateways that it has not tried lately, best first. */
  untried: string[];
}

export class Courier {
  readonly archives: readonly string[];
  #gateways: readonly string[];

  constructor(
    private readonly network: Network,
    private readonly options: CourierOptions = {},
  ) {
    const listed = network.gateways.map(({ http }) => http);
    const first = Math.floor(Math.random() * listed.length);
    this.#gateways = options.gateways ?? [...listed.slice(first), ...listed.slice(0, first)];
    this.archives = options.archives ?? network.archives.map(({ http }) => http);
    ensure(this.#gateways.length > 0, "no_gateway", "there is no gateway to pay through");
  }

  /**
   * Tries until there is a proof or the signal aborts. It throws `contested` if every archive says that the vote is
   * split. Neither error means that the payment will not be confirmed.
   */
  async deliver(payment: Payment, options: DeliveryOptions = {}): Promise<Fate> {
    const id = verifyPayment(this.network, payment);
    const scope = new Scope(options.signal);
    const errand = {
      ...options,
      id,
      body: bodyOf(payment),
      signal: scope.signal,
      untried: [...this.#gateways],
    };
    const hedgeAfterMs = this.options.hedgeAfterMs ?? 250;
    const contested = new Set<string>();
    const attempts = [
      ...[0, hedgeAfterMs].slice(0, this.#gateways.length).map((ms) => this.#send(errand, ms)),
      ...this.archives.map((archive) => this.#inquire(errand, archive, contested, 2 * hedgeAfterMs)),
    ];
    try {
      return await until(Promise.race(attempts), options.signal);
    } finally {
      scope.end();
    }
  }

  /** Sends a payment once, for the sake of validators that missed it. */
  async repeat(payment: Payment, signal?: AbortSignal): Promise<void> {
    const [gateway = ""] = this.#gateways;
    const sent = call(gateway, "/v1/payments", { body: bodyOf(payment), signal });
    await sent.catch((error) => this.options.onSetback?.(gateway, error));
  }

  /** Holds one gateway at a time. Two of these run, so hedging at most doubles the load. */
  async #send(errand: Errand, afterMs: number): Promise<Fate> {
    if (afterMs > 0) await pause(afterMs, errand.signal);
    for (let attempts = 1; ; attempts++) {
      errand.signal.throwIfAborted();
      if (!errand.withheld?.()) {
        const gateway = errand.untried.shift() ?? "";
        try {
          const fate = verifyFate(this.network, errand.id, fromBase64(await this.#submit(errand, gateway)));
          this.#gateways = [gateway, ...this.#gateways.filter((other) => other !== gateway)];
          return fate;
        } catch (error) {
          this.#setback(errand, gateway, error);
          errand.untried.push(gateway);
        }
      }
      // Each gateway gets its first chance without delay.
      const repeats = attempts - this.#gateways.length;
      if (repeats >= 0) await pause(backoffMs(repeats), errand.signal);
    }
  }

  async #submit({ body, signal, fill }: Errand, gateway: string): Promise<unknown> {
    try {
      return (await call<{ receipt: string }>(gateway, "/v1/payments", { body, signal })).receipt;
    } catch (error) {
      if (!(error instanceof TallylineError)) throw error;
      if (error.code === "dead") return error.members.proof;
      if (error.code === "too_many_holes") {
        const holes = error.members.holes as { start: string; end: string }[];
        await fill?.(holes.map(({ start, end }) => ({ start: BigInt(start), end: BigInt(end) })));
      }
      throw error;
    }
  }

  async #inquire(errand: Errand, archive: string, contested: Set<string>, afterMs: number): Promise<Fate> {
    const { id, body, signal } = errand;
    await pause(afterMs, signal);
    for (let attempts = 0; ; attempts++) {
      signal.throwIfAborted();
      try {
        const answer = await call<{ state: string; proof?: string }>(archive, "/v1/payments/lookup", {
          body,
          signal,
        });
        if (answer.proof) return verifyFate(this.network, id, fromBase64(answer.proof));
        if (answer.state === "contested") contested.add(archive);
        else contested.delete(archive);
      } catch (error) {
        this.#setback(errand, archive, error);
      }
      // A race looks split while its last votes are on their way, so the first few answers do not count.
      if (attempts >= 5 && contested.size === this.archives.length) {
        throw new TallylineError("contested", `the votes for payment ${id} and its rivals are split`, true);
      }
      await pause(backoffMs(attempts), signal);
    }
  }

  #setback({ signal }: Errand, server: string, error: unknown): void {
    if (!signal.aborted) this.options.onSetback?.(server, error);
  }
}

function bodyOf(payment: Payment) {
  return { payment: base64.encode(encode(Payment, payment)) };
}
