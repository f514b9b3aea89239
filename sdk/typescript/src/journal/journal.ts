import { ensure, NotSaved, TallylineError } from "../error.js";
import { platform } from "../protocol/platform.js";
import { type JournalIndex, Rows } from "./rows.js";

/**
 * Where a wallet or a till keeps what it must not forget: lines of text, only ever appended, with one writer.
 * `FileJournal` is for Node and `BrowserJournal` for browsers. A table in any database will do as well.
 */
export interface Journal {
  /** If it can tell: some text that stays the same for this journal, and differs for any copy of it. */
  readonly identity?: string;
  /** A journal with this, `scan` and `line` is opened in the same time however long it is. */
  readonly index?: JournalIndex;
  /**
   * If it can: saves what `note` then gives when the program exits successfully without `close`, which leaves no time to append.
   * Returns the note of the run before, once, or else "".
   */
  noteAtExit?(note: () => string): Promise<string>;
  /** Every line so far, oldest first. */
  read(): Promise<string[]>;
  /** As `read`, and called in its place, for a journal that need not hold all its lines in memory. */
  scan?(visit: (line: string) => void): Promise<void>;
  /** A line that was read or appended, counted from zero. A journal without this has its receipts kept in memory. */
  line?(index: number): Promise<string>;
  /** Resolves only once the line would survive a power cut. Calls never overlap. */
  append(line: string): Promise<void>;
  /** As `append`, for the lines that came during the last write. A crash must keep only a prefix of them. A busy till needs this. */
  appendAll?(lines: readonly string[]): Promise<void>;
  close(): Promise<void>;
}

/** After so many characters, what they led to is filed in the index: while the journal is in use, and as it is opened or closed. */
const MAX_UNFILED = 2 << 20;
const MAX_UNFILED_AT_REST = 128 << 10;
const CHECKSUM_DIGITS = 16;
/** What this release writes. A journal that names no format is of format 1. */
const FORMAT = 2;
/** Every format begins the line that names it in this way, whatever else it changes. */
const NAMES_FORMAT = /^\S+ \{"format":(\d+)/;

/** The refusal of a journal that does not hold what was saved in it. */
export function damaged(what: string): TallylineError {
  const advice = "put a backup in its place, or start an empty journal, and restore from there";
  return new TallylineError("damaged_journal", `the journal is damaged, since ${what}: ${advice}`);
}

/**
 * Writes a journal's entries in order. A line is a checksum, a space and the entry as JSON. Each checksum covers the
 * one before it, so a line that is changed, missing, repeated or out of place is noticed, whatever kind of journal
 * holds it. After a failure nobody knows what the disk holds, so every later write fails too.
 */
export class JournalWriter<Entry> {
  #last: Promise<void> = Promise.resolve();
  /** The lines of the next write, while more may join them. */
  #joinable: string[] | undefined;
  #checksum = "";
  #lines = 0;
  /** Whether a line has named this format. Those before it are of format 1. */
  #isCurrent = false;
  /** Where its owner keeps whatever grows with the journal. */
  readonly rows: Rows;
  /** The bulky entries of a journal that cannot give a line again. */
  readonly #kept = new Map<number, Entry>();
  #snapshot: (() => unknown) | undefined;
  #unfiled = 0;
  #filing: Promise<void> | undefined;

  /** A journal's first line names its `owner`, and any other is refused: its entries are believed without being verified. */
  constructor(
    private readonly journal: Journal,
    private readonly owner?: string,
  ) {
    this.rows = new Rows(journal.index);
  }

  /**
   * Lets `scan`, which comes next, leave out the entries that the index covers, and returns the `snapshot` that they led to.
   * Between two tasks, that and `rows` must be what all the entries so far lead to. An index for other `settings` is made again.
   */
  async resume<Snapshot>(snapshot: () => Snapshot, settings = ""): Promise<Snapshot | undefined> {
    if (!this.journal.index) return undefined;
    this.#snapshot = snapshot;
    const note = await this.journal.index.resume(checksumAfter(settings, `${FORMAT} ${this.owner}`));
    if (note === undefined) return undefined;
    const saved = JSON.parse(note);
    [this.#lines, this.#checksum, this.#isCurrent] = [saved.lines, saved.checksum, saved.isCurrent];
    return saved.snapshot;
  }

  /** Visits every entry so far. One of format 1 is visited as what `upgrade` makes of it. This or `read` must be called once, before any write. */
  async scan(
    visit: (entry: Entry) => void,
    upgrade: (old: never) => Entry[] = (old) => [old],
  ): Promise<void> {
    const take = (line: string) => {
      const json = line.slice(CHECKSUM_DIGITS + 1);
      const format = Number(line.match(NAMES_FORMAT)?.[1] ?? 0);
      const newer = `the journal is of format ${format}, and this SDK reads up to format ${FORMAT}`;
      ensure(format <= FORMAT, "newer_format", `${newer}: upgrade the SDK. Nothing was changed`);
      this.#lines += 1;
      this.#unfiled += line.length;
      if (!line.startsWith(this.#chain(json))) throw damaged(`line ${this.#lines} fails its checksum`);
      this.#isCurrent ||= format === FORMAT;
      const entry = JSON.parse(json);
      if (entry.owner === undefined || this.owner === undefined)
        return (this.#isCurrent ? [entry] : upgrade(entry as never)).forEach((it) => void visit(it));
      const whose = `the journal belongs to ${entry.owner}, and not to ${this.owner}`;
      ensure(entry.owner === this.owner, "wrong_account", `${whose}: give each a journal of its own`);
    };
    await (this.journal.scan?.(take) ?? this.journal.read().then((lines) => lines.forEach(take)));
    this.#fileAfter(MAX_UNFILED_AT_REST);
  }

  /** Every entry so far. */
  async read(): Promise<Entry[]> {
    const entries: Entry[] = [];
    await this.scan((entry) => entries.push(entry));
    return entries;
  }

  write(entry: Entry): Promise<void> {
    // A failure to write the format's line needs no handling here, since the entry's own write then fails too.
    if (!this.#isCurrent && this.owner !== undefined)
      this.#append({ format: FORMAT, owner: this.owner }).catch(() => {});
    this.#isCurrent = true;
    return this.#append(entry);
  }

  #append(entry: Entry | { format: number; owner: string }): Promise<void> {
    this.#lines += 1;
    const json = JSON.stringify(entry);
    const line = this.#chain(json) + json;
    if (this.#joinable) this.#joinable.push(line);
    else this.#queueWrite(line);
    this.#unfiled += line.length;
    this.#fileAfter(MAX_UNFILED);
    return this.#last;
  }

  #queueWrite(first: string): void {
    const [{ journal }, lines] = [this, [first]];
    this.#joinable = journal.appendAll && lines;
    this.#last = this.#last
      .finally(() => {
        this.#joinable = undefined;
      })
      .then(() => (lines.length > 1 ? journal.appendAll?.(lines) : journal.append(first)))
      .catch((error: unknown) => {
        throw error instanceof TallylineError ? error : new NotSaved(error);
      });
  }

  /** Lets the caller forget the entry that was last visited or written. It returns the line at which to `recall` it. */
  keep(entry: Entry): number {
    if (!this.journal.line) this.#kept.set(this.#lines - 1, entry);
    return this.#lines - 1;
  }

  async recall<Bulky>(index: number): Promise<Bulky> {
    // Only its own write matters, and a later one may have failed.
    await this.#last.catch(() => {});
    if (!this.journal.line) return this.#kept.get(index) as Bulky;
    const lineAt = async (index: number) => (index < 0 ? "" : ((await this.journal.line?.(index)) ?? ""));
    const [before, line] = await Promise.all([lineAt(index - 1), lineAt(index)]);
    const json = line.slice(CHECKSUM_DIGITS + 1);
    const isSound = line.startsWith(`${checksumAfter(before.slice(0, CHECKSUM_DIGITS), json)} `);
    if (!isSound) throw damaged(`line ${index + 1} fails its checksum`);
    return JSON.parse(json);
  }

  /** Resolves once all that has been written so far is durable. */
  saved(): Promise<void> {
    return this.#last;
  }

  async close(): Promise<void> {
    await Promise.allSettled([this.#last, this.#filing]);
    this.#fileAfter(MAX_UNFILED_AT_REST);
    this.#snapshot = undefined;
    await this.#filing;
    await this.journal.close();
  }

  /** Files rows in the index once so many characters are unfiled. A failure only makes the next start slower. */
  #fileAfter(characters: number): void {
    const snapshot = this.#snapshot;
    if (!snapshot || this.#filing || this.#unfiled < characters) return;
    // File in a microtask, since whoever is writing an entry may not yet have made the rows for it.
    this.#filing = Promise.resolve()
      .then(() => {
        this.#unfiled = 0;
        const note = {
          lines: this.#lines,
          checksum: this.#checksum,
          isCurrent: this.#isCurrent,
          snapshot: snapshot(),
        };
        return this.rows.file(this.#lines, JSON.stringify(note), this.#last);
      })
      .catch(() => {})
      .then(() => {
        this.#filing = undefined;
      });
  }

  /** Takes the next entry into the chain, and returns what its line begins with. */
  #chain(json: string): string {
    this.#checksum = checksumAfter(this.#checksum, json);
    return `${this.#checksum} `;
  }
}

function checksumAfter(checksum: string, json: string): string {
  return platform.sha256(checksum + json).slice(0, CHECKSUM_DIGITS);
}
