// A wallet's journal, the proofs that it leaves there until they are needed, and the queues that hand them to the archives.

import { base64 } from "@scure/base";
import { type AmendmentEntry, SavedAmendments } from "../client/amendments.js";
import { forward, hasConfirmed, type SavedProof } from "../client/archives.js";
import { ArchiveQueues, type Nodes } from "../client/nodes.js";
import { type PassEntry, Passes } from "../client/passes.js";
import { type Progress, WorkQueue } from "../client/queue.js";
import { Scope } from "../client/time.js";
import type { TallylineError } from "../error.js";
import { fromOldWallet } from "../journal/format1.js";
import { type Journal, JournalWriter } from "../journal/journal.js";
import { RowList } from "../journal/rows.js";
import type { Account } from "../protocol/account.js";
import { topicOf } from "../protocol/amendment.js";
import { ReceiptBatch, receiptIn } from "../protocol/batch.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { applicantOf } from "../protocol/pass.js";
import { isCancel } from "../protocol/payment.js";
import type { SecretKey } from "../protocol/signature.js";
import { Ledger, type LedgerEntry } from "./ledger.js";
import { Releases } from "./releases.js";

/** All that an archive which hangs can add to closing. */
const HAND_OVER_MS = 500;

type Entry = LedgerEntry | AmendmentEntry | PassEntry | Progress | { identity: string } | { coldMs: number };

/** A line that has a receipt, a release or a batch of receipts. Payments with the same votes are asked about by one `sample`. */
type Owed = { line: number; sample?: Hex };

export interface StoreOptions {
  network: Network;
  account: Account;
  key: SecretKey;
  journal: Journal;
  /** Told of each payment that stops being pending. */
  onEnd: (id: Hex) => void;
  nodes: Nodes;
  onSetback?: (server: string, error: unknown) => void;
  /** An entry could not be saved, and so no later one will be. */
  onFailure: (error: unknown) => void;
}

export class Store {
  readonly ledger: Ledger;
  readonly releases: Releases;
  readonly passes: Passes;
  /** Why the journal takes no more entries, once a write has failed. */
  failure: TallylineError | undefined;
  /** How long a request takes on a new connection, as the courier last said. */
  coldMs = 0;
  readonly #writer: JournalWriter<Entry>;
  readonly #amendments: SavedAmendments;
  readonly #owed: RowList<Owed>;
  readonly #forwarding: ArchiveQueues<Owed>;
  /** The latest entry of each kind that is not the ledger's. */
  readonly #notes = new Map<string, Exclude<Entry, LedgerEntry>>();

  constructor(private readonly options: StoreOptions) {
    const { network, account, journal, nodes, onSetback } = options;
    this.#writer = new JournalWriter(journal, `the wallet of ${account} on network ${network.id}`);
    const { rows } = this.#writer;
    this.ledger = new Ledger(network, options.onEnd, rows);
    this.releases = new Releases(network, new RowList(rows, "releases"), (line) => this.#writer.recall(line));
    this.#owed = new RowList(rows, "owed");
    this.passes = new Passes({
      network,
      account,
      nodes,
      saveAmendments: () => this.saveAmendments(),
      applicant: () => applicantOf(account, options.key),
      // A failure to save a pass is ignored, since the bank gives another.
      save: (entry) => void this.#writer.write(entry).catch(() => {}),
    });
    this.#amendments = new SavedAmendments(network);
    const queue = { items: this.#owed, save: (note: Progress) => this.#write(note), onSetback };
    this.#forwarding = new ArchiveQueues(
      nodes,
      (name) =>
        new WorkQueue({
          ...queue,
          name,
          work: async (owed, signal) => {
            this.passes.vet(name, network.isClosed);
            await this.#forward(name, owed, signal);
          },
        }),
      (name) => this.#notes.get(`queue ${name}`) as Progress | undefined,
    );
  }

  /** Reads the journal into the ledger. `onCopy` is called if the journal shows that it is a copy of the one that was written. */
  async load(onCopy: () => void): Promise<void> {
    let before: string | undefined;
    const visit = (entry: Entry) => {
      if ("identity" in entry) before = entry.identity;
      else if ("pass" in entry) this.passes.apply(entry);
      else if ("amendment" in entry) this.#amendments.apply(entry);
      else if ("coldMs" in entry) this.coldMs = entry.coldMs;
      else if ("queue" in entry) for (const queue of this.#forwarding.all) queue.apply(entry);
      else this.ledger.apply(entry);
      this.#index(entry);
    };
    const saved = await this.#writer.resume(() => ({
      ledger: this.ledger.snapshot(),
      notes: [...this.#notes.values(), ...this.passes.entries],
    }));
    if (saved) this.ledger.restore(saved.ledger);
    saved?.notes.forEach(visit);
    await this.#writer.scan(visit, fromOldWallet);
    const { identity } = this.options.journal;
    if (identity !== undefined && identity !== before) {
      if (before !== undefined) onCopy();
      this.#write({ identity }).catch(this.options.onFailure);
    }
    for (const queue of this.#forwarding.all) void queue.run(0);
  }

  /** Writes an entry that the ledger has. */
  save(entry: LedgerEntry): void {
    // A proof may rest on a key that has just been learned.
    this.saveAmendments();
    this.#write(entry).then(() => {
      for (const queue of this.#forwarding.all) void queue.run();
    }, this.options.onFailure);
  }

  /** Writes the amendments that the journal lacks about keys, nodes and this bank. */
  saveAmendments(bank?: number): void {
    for (const news of this.#amendments.takeUnsaved(bank)) this.#write(news).catch(this.options.onFailure);
  }

  keepColdMs(coldMs: number): void {
    this.coldMs = coldMs;
    this.#write({ coldMs }).catch(this.options.onFailure);
  }

  /** Resolves once all that has been written so far is durable. */
  saved(): Promise<void> {
    return this.#writer.saved().catch(this.#fail);
  }

  /** A payment's receipt or proof of death, if the journal has one. */
  async proofOf(id: Hex): Promise<Uint8Array | undefined> {
    const line = this.#writer.rows.get(`fate ${id}`);
    const [saved] = line === undefined ? [] : await this.#proofsAt(Number(line), id);
    return saved && base64.decode(saved.proof);
  }

  /** Offers the archives every proof again, since they may have lost some. */
  offerAgain(): void {
    for (const queue of this.#forwarding.all) queue.startOver();
  }

  /** Offers the archives what they lack, which a payee's bank may need. */
  async close(): Promise<void> {
    await Promise.allSettled([this.saved(), ...this.#forwarding.all.map((queue) => queue.close())]);
    const scope = new Scope().endAfter(HAND_OVER_MS);
    await Promise.all(this.#forwarding.all.map((queue) => queue.tryOnceMore(scope.signal))).finally(
      scope.end,
    );
    await this.passes.close();
    await this.#writer.close();
  }

  #write(entry: Entry): Promise<void> {
    const written = this.#writer.write(entry);
    this.#index(entry);
    return written.catch(this.#fail);
  }

  readonly #fail = (error: TallylineError): never => {
    this.failure ??= error;
    throw this.failure;
  };

  /** Notes what is needed later of the journal's last entry. */
  #index(entry: Entry): void {
    const { rows } = this.#writer;
    if ("identity" in entry) this.#notes.set("identity", entry);
    else if ("amendment" in entry) {
      // A newer amendment goes last, so that it comes after those whose keys signed it.
      const name = `amendment ${topicOf(entry.amendment.amendment)}`;
      this.#notes.delete(name);
      this.#notes.set(name, entry);
    } else if ("queue" in entry) this.#notes.set(`queue ${entry.queue}`, entry);
    else if ("coldMs" in entry) this.#notes.set("coldMs", entry);
    else if ("confirmed" in entry) {
      const [line, { confirmed }] = [this.#writer.keep(entry), entry];
      for (const id of confirmed) rows.set(`fate ${id}`, String(line));
      // The sample is drawn at random, so that nobody can hide the other payments from an archive by handing in its receipt.
      this.#owed.push({ line, sample: confirmed[Math.floor(Math.random() * confirmed.length)] });
    } else if ("proof" in entry) {
      const line = this.#writer.keep(entry);
      if ("id" in entry) rows.set(`fate ${entry.id}`, String(line));
      if ("id" in entry && entry.state === "dead") return;
      const terms = "id" in entry && this.ledger.get(entry.id).payment.terms;
      if (!terms || (isCancel(terms) && terms.format === 2)) this.releases.saved.push(line);
      this.#owed.push({ line });
    }
  }

  async #forward(archive: string, { line, sample }: Owed, signal: AbortSignal): Promise<void> {
    if (sample && (await hasConfirmed(archive, sample, signal))) return;
    for (const saved of await this.#proofsAt(line)) await forward(archive, saved, signal);
  }

  /** The proofs in a line, or `only` one payment's. Those of a batch are put together one by one. */
  async #proofsAt(line: number, only?: Hex): Promise<Iterable<SavedProof>> {
    const entry = await this.#writer.recall<SavedProof | { confirmed: Hex[]; receipts: string }>(line);
    if ("proof" in entry) return [entry];
    const [{ ledger, options }, batch] = [this, decode(ReceiptBatch, base64.decode(entry.receipts))];
    const wanted = new Set(only ? [only] : entry.confirmed);
    return (function* () {
      for (const it of batch.entries.filter(({ id }) => wanted.has(id)))
        yield {
          id: it.id,
          proof: base64.encode(receiptIn(options.network, batch, it, ledger.get(it.id).payment)),
        };
    })();
  }
}
