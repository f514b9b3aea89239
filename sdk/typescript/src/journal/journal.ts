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

/**
 * Writes a journal's entries in order, as JSON. After a failure nobody knows what the disk holds, so every later
 * write fails too.
 */
export class JournalWriter<Entry> {
  #last: Promise<void> = Promise.resolve();

  constructor(private readonly journal: Journal) {}

  async read(): Promise<Entry[]> {
    return (await this.journal.read()).map((line) => JSON.parse(line));
  }

  write(entry: Entry): Promise<void> {
    this.#last = this.#last.then(() => this.journal.append(JSON.stringify(entry)));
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
}
