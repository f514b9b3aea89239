// What a wallet or a till has worked out from its journal, kept so that neither its memory nor its start grows with its age.

/** A store of rows that were worked out from the first so many lines of a journal. It may be lost at no cost but time. */
export interface JournalIndex {
  /**
   * The note of the last `file`, if that was for this very journal and this `kind` of reader. The journal's `scan` then leaves
   * out the lines that it covered.
   */
  resume(kind: string): Promise<string | undefined>;
  get(key: string): string | undefined;
  /** Adds rows, all or none, with which the index covers so many durable lines. Calls never overlap. */
  file(lines: number, note: string, rows: Iterable<[key: string, value: string]>): Promise<void>;
}

/** Text by key. With no index, all of it stays in memory. */
export class Rows {
  /** Set once the index could not be read. Whoever was changing the rows then may have stopped halfway. */
  failure: unknown;
  #recent = new Map<string, string>();
  #filing = new Map<string, string>();

  constructor(private readonly index?: JournalIndex) {}

  get(key: string): string | undefined {
    try {
      return this.#recent.get(key) ?? this.#filing.get(key) ?? this.index?.get(key);
    } catch (error) {
      this.failure ??= error;
      throw error;
    }
  }

  has(key: string): boolean {
    return this.get(key) !== undefined;
  }

  set(key: string, value = ""): void {
    this.#recent.set(key, value);
  }

  /** Moves the rows that have been set so far to the index, once `saved` resolves. After a failure they stay in memory. */
  async file(lines: number, note: string, saved: Promise<void>): Promise<void> {
    if (this.failure) throw this.failure;
    if (this.#filing.size === 0) this.#filing = this.#recent;
    else for (const [key, value] of this.#recent) this.#filing.set(key, value);
    this.#recent = new Map();
    await saved;
    await this.index?.file(lines, note, this.#filing).then(() => this.#filing.clear());
  }
}

/** A list that only grows, with each item as a row of JSON. Use it only once the index has been resumed. */
export class RowList<Item> {
  #length: number | undefined;

  constructor(
    private readonly rows: Rows,
    private readonly name: string,
  ) {}

  get length(): number {
    this.#length ??= Number(this.rows.get(this.name) ?? 0);
    return this.#length;
  }

  /** The item with this number, which must exist. */
  at(number: number): Item {
    return JSON.parse(this.rows.get(`${this.name} ${number}`) as string);
  }

  push(item: Item): void {
    this.rows.set(`${this.name} ${this.length}`, JSON.stringify(item));
    this.#length = this.length + 1;
    this.rows.set(this.name, String(this.#length));
  }
}
