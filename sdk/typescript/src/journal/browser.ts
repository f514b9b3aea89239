// A journal in IndexedDB. Web Locks keep a second tab out, and need HTTPS or localhost.
//
// A browser that finds its database damaged empties or shortens it, and carries on. So the number of lines is also noted
// in `localStorage`, which is another file, though one that a worker lacks.

import { TallylineError } from "../error.js";
import { damaged, type Journal } from "./journal.js";

const LINES = "lines";
/** How many lines are read at a time. */
const PAGE = 256;

export class BrowserJournal implements Journal {
  /** The key of each line. */
  #keys: IDBValidKey[] = [];

  private constructor(
    private readonly database: IDBDatabase,
    private readonly unlock: () => Promise<void>,
  ) {}

  /** Opens or makes the journal. It throws `in_use` while any tab has it open. */
  static async open(name: string): Promise<BrowserJournal> {
    const key = `tallyline/${name}`;
    const unlock = await lock(key);
    try {
      const opening = indexedDB.open(key, 1);
      opening.onupgradeneeded = (event) => {
        const lines = opening.result.createObjectStore(LINES, { autoIncrement: true });
        // Chromium reports lost data only once, so add a line that fails its checksum, which reports it for good.
        if ("dataLoss" in event && event.dataLoss === "total") lines.add("the browser lost this journal");
      };
      return new BrowserJournal(await result(opening), unlock);
    } catch (error) {
      await unlock();
      throw error;
    }
  }

  async read(): Promise<string[]> {
    const lines: string[] = [];
    await this.scan((line) => lines.push(line));
    return lines;
  }

  async scan(visit: (line: string) => void): Promise<void> {
    const store = () => this.database.transaction(LINES).objectStore(LINES);
    const keys = await result(store().getAllKeys());
    const noted = Number(globalThis.localStorage?.getItem(this.database.name) ?? 0);
    if (keys.length < noted) throw damaged(`the browser has ${keys.length} of its ${noted} lines`);
    for (let from = 0; from < keys.length; from += PAGE) {
      for (const line of await result(store().getAll(IDBKeyRange.lowerBound(keys[from]), PAGE))) visit(line);
    }
    this.#keys = keys;
  }

  async line(index: number): Promise<string> {
    const key = this.#keys[index] ?? -1;
    return (await result(this.database.transaction(LINES).objectStore(LINES).get(key))) ?? "";
  }

  async append(line: string): Promise<void> {
    const key = await new Promise<IDBValidKey>((resolve, reject) => {
      const transaction = this.database.transaction(LINES, "readwrite", { durability: "strict" });
      const adding = transaction.objectStore(LINES).add(line);
      transaction.oncomplete = () => resolve(adding.result);
      transaction.onabort = () => reject(transaction.error);
    });
    this.#keys.push(key);
    try {
      globalThis.localStorage?.setItem(this.database.name, String(this.#keys.length));
    } catch {
      // A failure to note the count is ignored, since the line itself is saved.
    }
  }

  async close(): Promise<void> {
    this.database.close();
    await this.unlock();
  }
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Resolves to the function that gives the lock back. */
function lock(key: string): Promise<() => Promise<void>> {
  return new Promise((resolve, reject) => {
    const held: Promise<unknown> = navigator.locks.request(key, { ifAvailable: true }, (granted) => {
      if (!granted) return reject(new TallylineError("in_use", `another tab has ${key} open`, true));
      return new Promise<void>((unlock) =>
        resolve(async () => {
          unlock();
          await held;
        }),
      );
    });
    held.catch(reject);
  });
}
