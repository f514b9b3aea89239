// Remembering the latest answers of a costly function.

/** `compute`, which is not run again for any of about the `most` latest keys. */
export function remembering<Value>(most: number, compute: (key: string) => Value): (key: string) => Value {
  let [newer, older] = [new Map<string, Value>(), new Map<string, Value>()];
  return (key) => {
    const known = newer.get(key);
    if (known !== undefined) return known;
    const value = older.get(key) ?? compute(key);
    if (newer.size >= most) [newer, older] = [new Map(), newer];
    newer.set(key, value);
    return value;
  };
}
