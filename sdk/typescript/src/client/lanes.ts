// Numbered items in lanes that take turns, so that a long lane delays no other.

export class Lanes {
  /** In the order of their turns. Each has its items from `next` on. */
  readonly #lanes = new Map<unknown, { numbers: number[]; next: number }>();
  size = 0;

  get least(): number {
    let least = Infinity;
    for (const { numbers, next } of this.#lanes.values())
      for (const number of numbers.slice(next)) least = Math.min(least, number);
    return least;
  }

  push(name: unknown, number: number): void {
    const lane = this.#lanes.get(name) ?? { numbers: [], next: 0 };
    lane.numbers.push(number);
    this.#lanes.set(name, lane);
    this.size++;
  }

  /** There must be an item. */
  pop(): number {
    for (const [name, lane] of this.#lanes) {
      const number = lane.numbers[lane.next++] as number;
      if (2 * lane.next >= lane.numbers.length)
        [lane.numbers, lane.next] = [lane.numbers.slice(lane.next), 0];
      this.#lanes.delete(name);
      if (lane.numbers.length > 0) this.#lanes.set(name, lane);
      this.size--;
      return number;
    }
    throw new Error("no lane has an item");
  }
}
