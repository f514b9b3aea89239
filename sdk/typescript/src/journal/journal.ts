import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { TallylineError } from "../error.js";

/**
 * Where a wallet or a till keeps what it must not forget: lines of text, only ever appended, with one writer.
 * `FileJournal` is for Node and `BrowserJournal` for browsers. A table in any database will do as well.
 */
export interface Journal {
  /** If it can tell: some text that stays the same for this journal, and differs for any copy of it. */
  readonly identity?: string;
  /** Every line so far, oldest first. */
  read(): Promise<string[]>;
  /** Resolves only once the line would survive a power cut. Calls never overlap. */
  append(line: string): Promise<void>;
  close(): Promise<void>;
}

const CHECKSUM_DIGITS = 16;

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
  #checksum = "";

  constructor(private readonly journal: Journal) {}

  /** Every entry so far. It must be called once, before any write. */
  async read(): Promise<Entry[]> {
    return (await this.journal.read()).map((line, index) => {
      const json = line.slice(CHECKSUM_DIGITS + 1);
      if (!line.startsWith(this.#chain(json))) throw damaged(`line ${index + 1} fails its checksum`);
      return JSON.parse(json);
    });
  }

  write(entry: Entry): Promise<void> {
    this.#last = this.#last.then(() => {
      const json = JSON.stringify(entry);
      return this.journal.append(this.#chain(json) + json);
    });
    return this.#last;
  }

  /** Resolves once all that has been written so far is durable. */
  saved(): Promise<void> {
    return this.#last;
  }

  async close(): Promise<void> {
    await Promise.allSettled([this.#last]);
    await this.journal.close();
  }

  /** Takes the next entry into the chain, and returns what its line begins with. */
  #chain(json: string): string {
    this.#checksum = bytesToHex(sha256(utf8ToBytes(this.#checksum + json))).slice(0, CHECKSUM_DIGITS);
    return `${this.#checksum} `;
  }
}
