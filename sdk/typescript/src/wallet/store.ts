// A wallet's journal, the proofs that it leaves there until they are needed, and the queues that hand them to the archives.
//
// A liar's vote in a receipt may be in no log. Gateways give every receipt to the delivery nodes, which hand it in. If a gateway does not,
// the archives get the missing votes from other validators. So a wallet leaves an ordinary receipt alone. It offers its proofs where no
// delivery node serves its archives, after a surprise, and if at the daily *checkup* its bank has counted less than the receipts show. The checkup asks the
// bank and not the archives, since most phones pay about once a day, and so even a daily question comes with most payments.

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
import { base64 } from "../protocol/platform.js";
import { Recent } from "../protocol/recent.js";
import type { SecretKey } from "../protocol/signature.js";
import { Ledger, type LedgerEntry } from "./ledger.js";
import { Releases } from "./releases.js";

/** All that an archive or a bank which hangs can add to closing. */
const HAND_OVER_MS = 500;
const BETWEEN_CHECKUPS_MS = 86_400_000;

/** When the last checkup was, how many of the proofs the bank had then counted, and how many the archives are owed. */
type Checkup = { atMs: number; counted: number; owed: number };

/** How much a wallet had spent when it had so many proofs. */
export type Spending = { proofs: number; spent: bigint };

type Entry =
  | LedgerEntry
  | AmendmentEntry
  | PassEntry
  | Progress
  | { identity: string }
  | { coldMs: number }
  | { checkup: Checkup };

/** A line that has a receipt, a release or a batch of receipts. Payments with the same votes are asked about by one `sample`. */
type Owed = { line: number; sample?: Hex };
type Proofs = SavedProof | { confirmed: Hex[]; batch: ReceiptBatch };
type Offer = Owed & { isCounted: boolean };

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
  readonly #forwarding: ArchiveQueues<Offer>;
  /** The lines of proofs that were read last, by number. The bills of a run that is paid again all want the same. */
  readonly #lines = new Recent<Promise<Proofs>>(8);
  #checkup: Checkup = { atMs: 0, counted: 0, owed: 0 };
  /** Whether this launch has added to what the archives are owed, or began with its checkup due. */
  #isPressing = false;
  readonly #leavesItToOthers: () => boolean;
  /** The spending at the opening, or at the bank's last answer. The bank may not have heard of later payments yet. */
  #earlier: Spending = { proofs: 0, spent: 0n };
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
      isCheckedUp: () => !this.isCheckupDue,
      applicant: () => applicantOf(account, options.key),
      // A failure to save a pass is ignored, since the bank gives another.
      save: (entry) => void this.#writer.write(entry).catch(() => {}),
    });
    this.#amendments = new SavedAmendments(network);
    const isServed = (archive: string) => network.archives.some(({ http }) => http === archive);
    this.#leavesItToOthers = () =>
      network.delivery.length > 0 && (nodes.followsNetwork || nodes.archives.every(isServed));
    const offered = () => (this.#leavesItToOthers() ? this.#checkup.owed : Infinity);
    const all = this.#owed;
    const items = {
      get length() {
        return Math.min(all.length, offered());
      },
      at: (number: number) => ({ ...all.at(number), isCounted: number < this.#checkup.counted }),
    };
    const queue = { items, save: (note: Progress) => this.#write(note), onSetback };
    this.#forwarding = new ArchiveQueues(
      nodes,
      (name) =>
        new WorkQueue({
          ...queue,
          name,
          work: (offer: Offer, signal) => this.#forward(name, offer, signal),
        }),
      (name) => this.#notes.get(`queue ${name}`) as Progress | undefined,
    );
  }

  /** Reads the journal into the ledger. `onCopy` is called if the journal shows that it is a copy of the one that was written. */
  async load(onCopy: () => void): Promise<void> {
    let before: string | undefined;
    const visit = (entry: Entry) => {
      if ("identity" in entry) before = entry.identity;
      else if ("checkup" in entry) this.#checkup = entry.checkup;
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
    // An earlier release, which made no checkups, may have left any proof unoffered.
    if (!this.#notes.has("checkup")) this.#checkup.owed = this.#owed.length;
    [this.#earlier, this.#isPressing] = [this.spending, this.isCheckupDue];
    for (const queue of this.#forwarding.all) void queue.run(0);
  }

  get spending(): Spending {
    return { proofs: this.#owed.length, spent: this.ledger.spent };
  }

  /** Whether the bank should be asked, though the wallet needs nothing of it. */
  get isCheckupDue(): boolean {
    return Math.abs(Date.now() - this.#checkup.atMs) >= BETWEEN_CHECKUPS_MS;
  }

  /** Any answer of the bank serves as a checkup. `askedAt` is the spending when the question left. */
  checkUp(askedAt: Spending, said: { counted: bigint; nodeChanges: number }): void {
    const agreed = [askedAt, this.#earlier].find(({ spent }) => spent <= said.counted);
    this.#earlier = askedAt;
    const [isDue, isCurrent] = [this.isCheckupDue, this.passes.compareNodeChanges(said.nodeChanges)];
    if (isDue && !agreed) this.handIn();
    if (isDue && isCurrent)
      this.#note({ atMs: Date.now(), counted: Math.max(this.#checkup.counted, agreed?.proofs ?? 0) });
  }

  /** Offers the archives the proofs so far, and so many `more` that are about to be saved, but for the receipts that the bank has counted. */
  handIn(more = 0): void {
    this.#isPressing = true;
    if (this.#owed.length + more > this.#checkup.owed) this.#note({ owed: this.#owed.length + more });
    for (const queue of this.#forwarding.all) void queue.run();
  }

  /** Writes an entry that the ledger has. */
  save(entry: LedgerEntry): void {
    // A proof may rest on a key that has just been learned.
    this.saveAmendments();
    if (this.#isRelease(entry)) this.handIn(1);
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
    this.#isPressing = true;
    this.#note({ counted: 0, owed: this.#owed.length });
    for (const queue of this.#forwarding.all) queue.startOver();
  }

  /**
   * Gives the `last` work a moment, and offers the archives what they are owed, which a payee's bank may need. A debt of an earlier
   * launch that some archive has had is waited for only once a day, or one archive that hangs would slow every launch.
   */
  async close(last: (signal: AbortSignal) => Promise<unknown>): Promise<void> {
    const scope = new Scope().endAfter(HAND_OVER_MS);
    await last(scope.signal).catch(() => {});
    await Promise.allSettled([this.saved(), ...this.#forwarding.all.map((queue) => queue.close())]);
    scope.endAfter(HAND_OVER_MS);
    const { all } = this.#forwarding;
    const isPutOff = !this.#isPressing && this.#leavesItToOthers() && all.some((queue) => queue.isDone);
    const awaited = isPutOff ? [] : all;
    await Promise.all(awaited.map((queue) => queue.tryOnceMore(scope.signal))).finally(scope.end);
    await this.passes.close();
    await this.#writer.close();
  }

  #note(change: Partial<Checkup>): void {
    this.#checkup = { ...this.#checkup, ...change };
    this.#write({ checkup: this.#checkup }).catch(this.options.onFailure);
  }

  /** Whether an entry has a release, or the receipt of a cancel. */
  #isRelease(entry: Entry): boolean {
    if (!("state" in entry) || entry.state === "dead") return "released" in entry;
    const { terms } = this.ledger.get(entry.id).payment;
    return isCancel(terms) && terms.format === 2;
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
    else if ("checkup" in entry) this.#notes.set("checkup", entry);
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
      if (this.#isRelease(entry)) this.releases.saved.push(line);
      this.#owed.push({ line });
    }
  }

  async #forward(archive: string, { line, sample, isCounted }: Offer, signal: AbortSignal): Promise<void> {
    if (isCounted && (sample || !this.#isRelease(await this.#writer.recall(line)))) return;
    this.passes.vet(archive, this.options.network.isClosed);
    if (sample && (await this.#hasOneSetOfVotes(line)) && (await hasConfirmed(archive, sample, signal)))
      return;
    for (const saved of await this.#proofsAt(line)) await forward(archive, saved, signal);
  }

  /** Whether the receipts of a batch all name the same votes. Those that were read from an archive may not. */
  async #hasOneSetOfVotes(line: number): Promise<boolean> {
    return !(await this.#writer.recall<{ isMixed?: true }>(line)).isMixed;
  }

  async #recallProofs(line: number): Promise<Proofs> {
    try {
      const entry = await this.#writer.recall<SavedProof | { confirmed: Hex[]; receipts: string }>(line);
      return "proof" in entry
        ? entry
        : { ...entry, batch: decode(ReceiptBatch, base64.decode(entry.receipts)) };
    } catch (error) {
      this.#lines.clear();
      throw error;
    }
  }

  /** The proofs in a line, or `only` one payment's. Those of a batch are put together one by one. */
  async #proofsAt(line: number, only?: Hex): Promise<Iterable<SavedProof>> {
    const entry = await (this.#lines.get(String(line)) ??
      this.#lines.set(String(line), this.#recallProofs(line)));
    if ("proof" in entry) return [entry];
    const [{ ledger, options }, { batch }] = [this, entry];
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
