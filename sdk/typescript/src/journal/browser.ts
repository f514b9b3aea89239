// A journal in IndexedDB. Web Locks keep a second tab out, and need HTTPS or localhost.

import { TallylineError } from "../error.js";
import type { Journal } from "./journal.js";

const LINES = "lines";

export class BrowserJournal implements Journal {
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
      opening.onupgradeneeded = () => opening.result.createObjectStore(LINES, { autoIncrement: true });
      return new BrowserJournal(await result(opening), release);
    } catch (error) {
      await release();
      throw error;
    }
  }

  read(): Promise<string[]> {
    return result(this.database.transaction(LINES).objectStore(LINES).getAll());
  }

  append(line: string): Promise<void> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(LINES, "readwrite", { durability: "strict" });
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(transaction.error);
      transaction.objectStore(LINES).add(line);
    });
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
