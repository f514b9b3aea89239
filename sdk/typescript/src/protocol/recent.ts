// Remembering the latest answers of a costly function.

/** Values by key. It keeps at least the `most` that were used last, and at most twice as many. */
export class Recent<Value> {
  #newer = new Map<string, Value>();
  #older = new Map<string, Value>();

  constructor(private readonly most: number) {}

  get(key: string): Value | undefined {
    const value = this.#newer.get(key);
    if (value !== undefined) return value;
    const old = this.#older.get(key);
    return old === undefined ? old : this.set(key, old);
  }

  set(key: string, value: Value): Value {
    if (this.#newer.size >= this.most) [this.#newer, this.#older] = [new Map(), this.#newer];
    this.#newer.set(key, value);
    return value;
  }

  clear(): void {
    this.#newer.clear();
    this.#older.clear();
  }
}

/** `compute`, which is not run again for any of the `most` latest keys. */
export function remembering<Value>(most: number, compute: (key: string) => Value): (key: string) => Value {
  const recent = new Recent<Value>(most);
  return (key) => recent.get(key) ?? recent.set(key, compute(key));
}
