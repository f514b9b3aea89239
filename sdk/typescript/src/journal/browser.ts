// A journal in IndexedDB. Web Locks keep a second tab out, and need HTTPS or localhost.
//
// A browser that finds its database damaged empties or shortens it, and carries on. So the number of lines is also noted
// in `localStorage`, which is another file, though one that a worker lacks.

import { TallylineError } from "../error.js";
import { damaged, type Journal } from "./journal.js";

const LINES = "lines";

export class BrowserJournal implements Journal {
  #lines = 0;

  private constructor(
    private readonly database: IDBDatabase,
    private readonly release: () => Promise<void>,
  ) {}

  /** Opens or makes the journal. It throws `in_use` while any tab has it open. */
  static async open(name: string): Promise<BrowserJournal> {
    const key = `tallyline/${name}`;
    const release = await lock(key);
    try {
      const opening = indexedDB.open(key, 1);
      opening.onupgradeneeded = (event) => {
        const lines = opening.result.createObjectStore(LINES, { autoIncrement: true });
        // Chromium says this only once. A line that passes no checksum says it for good.
        if ("dataLoss" in event && event.dataLoss === "total") lines.add("the browser lost this journal");
      };
      return new BrowserJournal(await result(opening), release);
    } catch (error) {
      await release();
      throw error;
    }
  }

  async read(): Promise<string[]> {
    const lines = await result(this.database.transaction(LINES).objectStore(LINES).getAll());
    const noted = Number(globalThis.localStorage?.getItem(this.database.name) ?? 0);
    if (lines.length < noted) throw damaged(`the browser has ${lines.length} of its ${noted} lines`);
    this.#lines = lines.length;
    return lines;
  }

  async append(line: string): Promise<void> {
    await new Promise<void>((resolve, reject) => {
      const transaction = this.database.transaction(LINES, "readwrite", { durability: "strict" });
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(transaction.error);
      transaction.objectStore(LINES).add(line);
    });
    this.#lines += 1;
    try {
      globalThis.localStorage?.setItem(this.database.name, String(this.#lines));
    } catch {
      // The line is saved, whatever becomes of its note.
    }
  }

  async close(): Promise<void> {
    this.database.close();
    await this.release();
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
      return new Promise<void>((release) =>
        resolve(async () => {
          release();
          await held;
        }),
      );
    });
    held.catch(reject);
  });
}
