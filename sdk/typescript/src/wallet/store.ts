// A wallet's journal, the proofs that it leaves there until they are needed, and the queues that hand them to the archives.

import { base64 } from "@scure/base";
import { type AmendmentEntry, SavedAmendments } from "../client/amendments.js";
import { forward, type SavedProof } from "../client/archives.js";
import { type Progress, WorkQueue } from "../client/queue.js";
import { Scope } from "../client/time.js";
import { fromOldWallet } from "../journal/format1.js";
import { type Journal, JournalWriter, type Recall } from "../journal/journal.js";
import type { Account } from "../protocol/account.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { isCancel } from "../protocol/payment.js";
import type { Ledger, LedgerEntry } from "./ledger.js";
import { Releases } from "./releases.js";

/** All that an archive which hangs can add to closing. */
const HAND_OVER_MS = 500;

type Entry = LedgerEntry | AmendmentEntry | Progress | { identity: string };

export interface StoreOptions {
  network: Network;
  account: Account;
  journal: Journal;
  ledger: Ledger;
  archives: readonly string[];
  onSetback?: (server: string, error: unknown) => void;
  /** An entry could not be saved, and so no later one will be. */
  onFailure: (error: unknown) => void;
}

export class Store {
  readonly releases: Releases;
  readonly #writer: JournalWriter<Entry>;
  readonly #amendments: SavedAmendments;
  readonly #fates = new Map<Hex, Recall<SavedProof>>();
  /** The durable receipts and releases. */
  readonly #settlements: Recall<SavedProof>[] = [];
  readonly #forwarding: WorkQueue<Recall<SavedProof>>[];

  constructor(private readonly options: StoreOptions) {
    const { network, account, journal, archives, onSetback } = options;
    this.releases = new Releases(network);
    this.#writer = new JournalWriter(journal, `the wallet of ${account} on network ${network.id}`);
    this.#amendments = new SavedAmendments(network);
    const queue = { items: this.#settlements, save: (note: Progress) => this.#writer.write(note), onSetback };
    this.#forwarding = archives.map(
      (name) =>
        new WorkQueue({
          ...queue,
          name,
          work: async (recall, signal) => forward(name, await recall(), signal),
        }),
    );
  }

  /** Reads the journal into the ledger. `onCopy` is called if the journal shows that it is a copy of the one that was written. */
  async load(onCopy: () => void): Promise<void> {
    let before: string | undefined;
    await this.#writer.scan((entry) => {
      if ("identity" in entry) before = entry.identity;
      else if ("amendment" in entry) this.#amendments.apply(entry);
      else if ("queue" in entry) for (const queue of this.#forwarding) queue.apply(entry);
      else {
        this.options.ledger.apply(entry);
        this.#settlements.push(...this.#index(entry));
      }
    }, fromOldWallet);
    const { identity } = this.options.journal;
    if (identity !== undefined && identity !== before) {
      if (before !== undefined) onCopy();
      this.#writer.write({ identity }).catch(this.options.onFailure);
    }
    for (const queue of this.#forwarding) void queue.run(0);
  }

  /** Writes an entry that the ledger has. */
  save(entry: LedgerEntry): void {
    const [written, settlements] = [this.#writer.write(entry), this.#index(entry)];
    written.then(() => {
      this.#settlements.push(...settlements);
      for (const queue of this.#forwarding) void queue.run();
    }, this.options.onFailure);
  }

  /** Writes a bank's newest amendment, unless the journal has it. */
  saveAmendment(bank: number): void {
    const news = this.#amendments.takeUnsaved(bank);
    if (news) this.#writer.write(news).catch(this.options.onFailure);
  }

  /** Resolves once all that has been written so far is durable. */
  saved(): Promise<void> {
    return this.#writer.saved();
  }

  /** A payment's receipt or proof of death, if the journal has one. */
  async proofOf(id: Hex): Promise<Uint8Array | undefined> {
    const saved = await this.#fates.get(id)?.();
    return saved && base64.decode(saved.proof);
  }

  /** Offers the archives what they lack, which a payee's bank may need. */
  async close(): Promise<void> {
    await Promise.allSettled([this.saved(), ...this.#forwarding.map((queue) => queue.close())]);
    const scope = new Scope().endAfter(HAND_OVER_MS);
    await Promise.all(this.#forwarding.map((queue) => queue.tryOnceMore(scope.signal))).finally(scope.end);
    await this.#writer.close();
  }

  /** Notes where the proof is, if the journal's last entry has one. Returns it if the archives are to get it. */
  #index(entry: LedgerEntry): Recall<SavedProof>[] {
    if (!("proof" in entry)) return [];
    const recall = this.#writer.recall(entry);
    if ("id" in entry) this.#fates.set(entry.id, recall);
    if ("id" in entry && entry.state === "dead") return [];
    const terms = "id" in entry && this.options.ledger.get(entry.id).payment.terms;
    if (!terms || (isCancel(terms) && terms.format === 2)) this.releases.saved.push(recall);
    return [recall];
  }
}
