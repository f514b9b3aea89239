// A durable work queue: something that must be done for each of a journal's receipts, however long it takes.
//
// All that is noted is how many are done, so the work must be safe to do again.

import { TallylineError } from "../error.js";
import { Lanes } from "./lanes.js";
import { pause, Scope } from "./time.js";

/** The pause before each round. By then archives and banks nearly always have a payment from the logs. */
const PAUSE_MS = 1000;
/** How many items that have failed are tried again in one round. */
const RETRIES = 16;
/** So many new items take turns. Later ones wait in their order. */
const LOOK_AHEAD = 16_384;

/** A journal's note that a queue has done its first so many items. */
export interface Progress {
  queue: string;
  done: number;
}

export interface QueueOptions<Item> {
  name: string;
  /** It grows, with items that are durable. */
  items: { readonly length: number; at(number: number): Item | undefined };
  /** Items of different lanes take turns. */
  laneOf?: (item: Item) => unknown;
  work: (item: Item, signal: AbortSignal) => Promise<unknown>;
  save: (note: Progress) => Promise<void>;
  onSetback?: (server: string, error: unknown) => void;
}

export class WorkQueue<Item> {
  readonly #scope = new Scope();
  #done = 0;
  #running: Promise<void> | undefined;
  #startsOver = false;

  constructor(private readonly options: QueueOptions<Item>) {}

  /** Takes a note from the journal, if it is this queue's. */
  apply({ queue, done }: Progress): void {
    if (queue === this.options.name) this.#done = done;
  }

  get isDone(): boolean {
    return this.#done >= this.options.items.length;
  }

  /** Works until every item is done, or the queue is closed. It never rejects. */
  run(afterMs = PAUSE_MS): Promise<void> {
    if (!this.#running && this.#done < this.options.items.length && !this.#scope.signal.aborted) {
      this.#running = this.#work(afterMs).catch((error) =>
        this.options.onSetback?.(this.options.name, error),
      );
    }
    return this.#running ?? Promise.resolve();
  }

  /** Has every item done again, once the present round has ended. */
  startOver(): void {
    if (this.#running) this.#startsOver = true;
    else this.#done = 0;
    void this.run(0);
  }

  async close(): Promise<void> {
    this.#scope.end();
    await this.#running;
  }

  /** Once it is closed, gives the items that are left one more chance, the newest first. */
  async tryOnceMore(signal: AbortSignal): Promise<void> {
    const [{ name, items, work, save, onSetback }, done] = [this.options, this.options.items.length];
    try {
      for (let number = done - 1; number >= this.#done; number--)
        await work(items.at(number) as Item, signal);
      if (done > this.#done && !this.#startsOver) await save({ queue: name, done });
    } catch (error) {
      onSetback?.(name, error);
    }
  }

  async #work(afterMs: number): Promise<void> {
    const [{ name, items, laneOf, work, save, onSetback }, { signal }] = [this.options, this.#scope];
    let [next, fresh, failed] = [this.#done, new Lanes(), new Lanes()];
    const put = (lanes: Lanes, number: number) => lanes.push(laneOf?.(items.at(number) as Item), number);
    for (let waitMs = afterMs, end = 0; !signal.aborted && this.#done < items.length; ) {
      const seen = items.length;
      await pause(waitMs, signal);
      if (waitMs > 0 || fresh.size === 0) end = seen;
      while (next < end && fresh.size < LOOK_AHEAD) put(fresh, next++);
      // New items go first, so that one which keeps failing cannot stand in front of another. A long round ends early, to let in
      // those that have come meanwhile, and has then served as their pause.
      let [retries, isCutOff] = [Math.min(failed.size, RETRIES), false];
      for (const untilMs = performance.now() + PAUSE_MS; !signal.aborted && !isCutOff; ) {
        const isNew = fresh.size > 0 && performance.now() < untilMs;
        if (!isNew && retries-- === 0) break;
        const number = (isNew ? fresh : failed).pop();
        try {
          await work(items.at(number) as Item, signal);
        } catch (error) {
          put(failed, number);
          if (!signal.aborted) onSetback?.(name, error);
          isCutOff = error instanceof TallylineError && error.code === "unreachable";
          if (!isNew && fresh.size > 0) break;
        }
      }
      [end, waitMs] = [seen, fresh.size > 0 && !isCutOff ? 0 : PAUSE_MS];
      const done = Math.min(next, fresh.least, failed.least);
      if (done > this.#done && !this.#startsOver) await save({ queue: name, done });
      this.#done = done;
      if (this.#startsOver)
        [this.#startsOver, this.#done, next, fresh, failed] = [false, 0, 0, new Lanes(), new Lanes()];
    }
    this.#running = undefined;
  }
}
