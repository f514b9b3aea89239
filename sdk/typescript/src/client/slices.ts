// Cutting long work into slices, so that the event loop has a turn every few milliseconds.

/** So many payments are worked on between two turns. */
export const SLICE = 64;

/** Resolves in a later turn of the event loop. A timer would take a millisecond, or a second in a page that is not shown. */
export function nextTurn(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  return new Promise((resolve) => {
    port1.onmessage = () => resolve(port1.close());
    port2.postMessage(null);
  });
}

/** What `work` gives for each slice of `items`, joined. Each slice has a turn to itself. */
export async function inSlices<Item, Result>(
  items: readonly Item[],
  work: (slice: Item[]) => Result[] | Promise<Result[]>,
): Promise<Result[]> {
  const results: Result[] = [];
  for (let at = 0; at < items.length; at += SLICE) {
    await nextTurn();
    results.push(...(await work(items.slice(at, at + SLICE))));
  }
  await nextTurn();
  return results;
}

/** Lets callers go on in the order in which they came, a slice of them in each turn. */
export class Turnstile {
  #turn = Promise.resolve();
  #passed = 0;

  pass(): Promise<void> {
    if (++this.#passed % SLICE === 0) this.#turn = this.#turn.then(nextTurn);
    return this.#turn;
  }
}

/** Runs at most so many jobs at once, in about the order in which they came. */
export class Queue {
  readonly #tails: Promise<unknown>[] = [];
  #count = 0;

  constructor(private readonly width: number) {}

  run<Result>(job: () => Promise<Result>): Promise<Result> {
    const lane = this.#count++ % this.width;
    const result = Promise.resolve(this.#tails[lane]).then(job);
    this.#tails[lane] = result.catch(() => {});
    return result;
  }
}
