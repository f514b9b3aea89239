// A payee's verified record of the payments made to it. It needs no secret key.
//
// It follows every archive at once, so one that is down or leaves a payment out costs nothing. Anyone can show an
// old receipt again, so each id counts once, by the journal, and is saved there before it is reported.

import { sha256 } from "@noble/hashes/sha2.js";
import { base64, hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Journal, Scribe } from "../journal/journal.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Account, isCancel, parseAccount } from "../protocol/payment.js";
import { type Paid, verifyProof } from "../protocol/proof.js";
import { events, fromBase64 } from "./http.js";
import { backoffMs, pause, Scope } from "./time.js";

export interface TillOptions {
  network: Network;
  account: Account;
  /** The till closes it when the loop ends. */
  journal: Journal;
  /**
   * The `mark` of the last taking that was acted on. A journal that does not lead to it is refused with `other_till`.
   * It may be just the number of the first taking to report, but then only a journal with too few is refused.
   */
  from?: string | number;
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** Ends the loop, by throwing. */
  signal?: AbortSignal;
  /** Told when a stream breaks or brings a false receipt, for logs. */
  onSetback?: (server: string, error: unknown) => void;
}

export interface Taking extends Paid {
  /** Its place in this till, from zero. */
  number: number;
  /**
   * Save it with whatever the payment bought, and start `from` it: then each payment is acted on exactly once, across
   * crashes too, and an old copy of the journal is refused.
   */
  mark: string;
}

/** A receipt that an archive sent. `proof` is there the first time only. */
interface Entry {
  archive: string;
  cursor: string;
  id: Hex;
  proof?: string;
}

interface Arrival {
  archive: string;
  cursor: string;
  paid: Paid;
}

const MAX_CURSOR_CHARACTERS = 256;
const START = `0-${"0".repeat(32)}`;

/** Every payment to the account from someone else: those in the journal, those it missed, then each as it comes. */
export async function* watchIncoming(options: TillOptions): AsyncGenerator<Taking> {
  const { network, account, from = 0, archives = network.archives.map(({ http }) => http) } = options;
  const [scribe, scope] = [new Scribe<Entry>(options.journal), new Scope(options.signal)];
  const [taken, cursors, writes] = [new Set<Hex>(), new Map<string, string>(), new Map<string, number>()];
  try {
    parseAccount(account);
    ensure(archives.length > 0, "no_archive", "there is no archive to watch");
    let [mark, hasPassed] = [START, false];
    for (const { archive, cursor, id, proof } of await scribe.read()) {
      cursors.set(archive, cursor);
      if (proof === undefined) continue;
      hasPassed ||= isAt(mark, from);
      mark = markAfter(mark, id);
      const number = taken.add(id).size - 1;
      if (hasPassed) yield { ...receiptFor(options, proof), number, mark };
    }
    const advice = "it is new, or an old copy; read it from 0, and match the payments by id";
    ensure(hasPassed || isAt(mark, from), "other_till", `the journal does not lead to ${from}: ${advice}`);
    const streams = archives.map((archive) =>
      follow(options, archive, cursors.get(archive) ?? "", scope.signal),
    );
    for await (const { archive, cursor, paid } of merge(streams)) {
      const { id } = paid;
      const isNew = !taken.has(id);
      // A repeat only moves a cursor. Each archive may do that once for a taking, so a liar cannot fill the disk.
      const written = writes.get(archive) ?? 0;
      if (isCancel(paid.payment.terms) || (!isNew && written >= taken.size)) continue;
      writes.set(archive, written + 1);
      await scribe.write({ archive, cursor, id, proof: isNew ? base64.encode(paid.proof) : undefined });
      if (!isNew) continue;
      mark = markAfter(mark, id);
      yield { ...paid, number: taken.add(id).size - 1, mark };
    }
    options.signal?.throwIfAborted();
  } finally {
    scope.end();
    await scribe.close();
  }
}

/** The number of the next taking, a dash, and a digest of all before it. */
function markAfter(mark: string, id: Hex): string {
  const [next, digest] = mark.split("-");
  return `${Number(next) + 1}-${hex.encode(sha256(hex.decode(digest + id)).subarray(0, 16))}`;
}

function isAt(mark: string, from: string | number): boolean {
  return mark === from || mark.startsWith(`${from}-`);
}

function receiptFor({ network, account }: TillOptions, proof: unknown): Paid {
  const verdict = verifyProof(network, fromBase64(proof));
  const ours = verdict.verdict === "confirmed" && verdict.payment.terms.payee === account;
  ensure(ours, "wrong_payment", "the proof is not a receipt for a payment to this account");
  return verdict;
}

async function* follow(
  options: TillOptions,
  archive: string,
  start: string,
  signal: AbortSignal,
): AsyncGenerator<Arrival> {
  for (let cursor = start, failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
    try {
      const path = `/v1/accounts/${options.account}/incoming?${new URLSearchParams({ cursor })}`;
      for await (const event of events<{ cursor: string; proof: string }>(archive, path, signal)) {
        const paid = receiptFor(options, event.proof);
        [cursor, failures] = [String(event.cursor).slice(0, MAX_CURSOR_CHARACTERS), 0];
        yield { archive, cursor, paid };
      }
    } catch (error) {
      // A cursor that the archive cannot read would stop its stream for ever.
      if (error instanceof TallylineError && error.code === "bad_request") cursor = "";
      if (!signal.aborted) options.onSetback?.(archive, error);
    }
  }
}

/** Takes from the streams in turn as they are ready. Each is at most one item ahead of the consumer. */
async function* merge<T>(streams: AsyncGenerator<T>[]): AsyncGenerator<T> {
  const ready: { stream: AsyncGenerator<T>; item: IteratorResult<T> }[] = [];
  let wake = () => {};
  const pull = async (stream: AsyncGenerator<T>) => {
    ready.push({ stream, item: await stream.next() });
    wake();
  };
  streams.forEach(pull);
  for (let open = streams.length; open > 0; ) {
    const next = ready.shift();
    if (!next) {
      await new Promise<void>((resolve) => {
        wake = resolve;
      });
    } else if (next.item.done) {
      open--;
    } else {
      yield next.item.value;
      void pull(next.stream);
    }
  }
}
