// Delivery: getting a proof, either way, for one signed payment.
//
// The same bytes go to every server, so no number of copies can pay twice. Only a verified proof ends the work. A
// refusal is a reason to try elsewhere and nothing more, since a gateway that says "invalid" or "dead" may be lying.

import { base64 } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { encode } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { isCancel, Payment, verifyPayment } from "../protocol/payment.js";
import { type Fate, verifyFate } from "../protocol/proof.js";
import type { Range } from "../protocol/range.js";
import { type Endorsement, votersIn } from "../protocol/receipt.js";
import { fetchVotes } from "./history.js";
import { call, fromBase64, post } from "./http.js";
import { type Attempt, attemptAt, backlogGateway, FIRST_DEADLINE_MS, patienceMs, pauseMs } from "./retry.js";
import { backoffMs, pause, Scope, until } from "./time.js";

export interface CourierOptions {
  /** Base URLs, in order of preference. By default, the network file's gateways from a random one on. */
  gateways?: readonly string[];
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** Told of each attempt that brought no proof, for logs. */
  onSetback?: (server: string, error: unknown) => void;
}

export interface DeliveryOptions {
  signal?: AbortSignal;
  /** While this is true the payment is shown to nobody, since whoever sees it can send it. Archives are asked by its id. */
  withheld?: () => boolean;
  /** It has probably ended long ago, so the archives are asked before it is sent. */
  isOld?: boolean;
  /** Told of verified votes for the payment while it has no proof, if they are enough to matter. */
  onVotes?: (votes: Endorsement) => void;
  /** Sends again the payments in the holes that validators complain of, through the gateway that told of them. */
  fill?: (holes: Range[], gateway: string) => Promise<unknown>;
}

/** One payment on its way. */
interface Delivery extends DeliveryOptions {
  id: string;
  /** The payment, encoded. */
  body: Uint8Array;
  isCancel: boolean;
  signal: AbortSignal;
}

type Status = { state: string; votes?: number; proof?: string };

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
    const delivery = {
      ...options,
      id,
      body: encode(Payment, payment),
      isCancel: isCancel(payment.terms),
      signal: scope.signal,
    };
    const contested = new Set<string>();
    const attempts = [
      this.#send(delivery),
      ...this.archives.map((archive) => this.#inquire(delivery, archive, contested)),
    ];
    try {
      return await until(Promise.race(attempts), options.signal);
    } finally {
      scope.end();
    }
  }

  /** Sends a payment once, for the sake of validators that missed it. */
  async repeat(payment: Payment, gateway: string, signal?: AbortSignal): Promise<void> {
    const sent = post(gateway, "/v1/payments?attempt=retry", encode(Payment, payment), signal);
    await sent.catch((error) => this.options.onSetback?.(gateway, error));
  }

  /** Follows the retry rule. Earlier copies may still bring the proof. */
  #send(delivery: Delivery): Promise<Fate> {
    const [gateways, started] = [this.#gateways, performance.now()];
    const age = () => performance.now() - started;
    let [copies, timer] = [0, undefined as ReturnType<typeof setTimeout> | undefined];
    let [turn, cutOff, wasBusy, wasLost, isUnanswered] = [-1, 0, false, false, false];
    delivery.signal.addEventListener("abort", () => clearTimeout(timer));
    return new Promise((resolve) => {
      const schedule = (ms: number) => {
        clearTimeout(timer);
        if (!delivery.signal.aborted) timer = setTimeout(send, ms);
      };
      const send = async () => {
        schedule(patienceMs(age(), isUnanswered));
        if (delivery.withheld?.()) return;
        const copy = copies++;
        isUnanswered = true;
        const isAsNew = cutOff === copy && copy < gateways.length;
        const attempt = copy === 0 ? "first" : attemptAt(age(), wasLost, isAsNew);
        [turn, wasBusy] = [attempt === "backlog" && wasBusy ? backlogGateway() : turn + 1, false];
        const gateway = gateways[turn % gateways.length] ?? "";
        try {
          resolve(verifyFate(this.network, delivery.id, await this.#submit(delivery, gateway, attempt)));
          this.#gateways = [gateway, ...this.#gateways.filter((other) => other !== gateway)];
        } catch (error) {
          this.#setback(delivery, gateway, error);
          if (error instanceof TallylineError && error.code === "unreachable") {
            cutOff++;
            wasLost ||= !error.members.unsent;
          }
          const askedMs = error instanceof TallylineError ? error.members.retry_after_ms : undefined;
          if (copy !== copies - 1) return;
          isUnanswered = false;
          wasBusy = error instanceof TallylineError && error.code === "busy";
          schedule(pauseMs(attempt, age(), askedMs));
        }
      };
      if (delivery.isOld) schedule(FIRST_DEADLINE_MS);
      else if (!delivery.signal.aborted) send();
    });
  }

  async #submit({ body, signal, fill }: Delivery, gateway: string, attempt: Attempt): Promise<Uint8Array> {
    try {
      return await post(gateway, `/v1/payments?attempt=${attempt}`, body, signal);
    } catch (error) {
      if (!(error instanceof TallylineError)) throw error;
      if (error.members.code === "dead") return fromBase64(error.members.proof);
      if (error.code === "too_many_holes") {
        const holes = error.members.holes as { start: string; end: string }[];
        const ranges = holes.map(({ start, end }) => ({ start: BigInt(start), end: BigInt(end) }));
        await fill?.(ranges, gateway);
      }
      throw error;
    }
  }

  async #inquire(delivery: Delivery, archive: string, contested: Set<string>): Promise<Fate> {
    const { id, signal, onVotes } = delivery;
    if (!delivery.isOld) await pause(FIRST_DEADLINE_MS, signal);
    // Fewer than a fatal number take nothing, unless they are a cancel's, which add up with others.
    let wanted = delivery.isCancel ? 1 : this.network.quorum.fatal;
    for (let attempts = 0; ; attempts++) {
      signal.throwIfAborted();
      try {
        const answer = await this.#lookUp(delivery, archive);
        if (answer.proof) return verifyFate(this.network, id, fromBase64(answer.proof));
        if (onVotes && (answer.state === "catching_up" || (answer.votes ?? 0) >= wanted)) {
          const votes = await fetchVotes(this.network, archive, id, signal);
          wanted = Math.max(wanted, votersIn(votes).length + 1);
          onVotes(votes);
        }
        if (answer.state === "contested") contested.add(archive);
        else contested.delete(archive);
      } catch (error) {
        this.#setback(delivery, archive, error);
      }
      // A race looks split while its last votes are on their way, so the first few answers do not count.
      if (attempts >= 5 && contested.size === this.archives.length) {
        throw new TallylineError("contested", `the votes for payment ${id} and its rivals are split`, true);
      }
      await pause(backoffMs(attempts), signal);
    }
  }

  async #lookUp({ id, body, signal, withheld }: Delivery, archive: string): Promise<Status> {
    const asked = withheld?.()
      ? call<Status>(archive, `/v1/payments/${id}`, { signal })
      : call<Status>(archive, "/v1/payments/lookup", { body: { payment: base64.encode(body) }, signal });
    const status = await asked.catch((error): Status => {
      // It cannot say where the payment stands, but the votes that it has are good.
      if (error.code === "catching_up") return { state: error.code };
      throw error;
    });
    if (status.proof || (status.state !== "confirmed" && status.state !== "dead")) return status;
    const kind = status.state === "dead" ? "death" : "receipt";
    return {
      ...status,
      ...(await call<{ proof: string }>(archive, `/v1/payments/${id}/${kind}`, { signal })),
    };
  }

  #setback({ signal }: Delivery, server: string, error: unknown): void {
    if (!signal.aborted) this.options.onSetback?.(server, error);
  }
}
