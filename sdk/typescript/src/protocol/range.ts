// Ranges of the line of all that an account will ever spend.

/** The points from `start` up to, but not including, `end`. */
export interface Range {
  start: bigint;
  end: bigint;
}

export const least = (a: bigint, b: bigint) => (a < b ? a : b);
export const greatest = (a: bigint, b: bigint) => (a > b ? a : b);

export function overlap(a: Range, b: Range): boolean {
  return greatest(a.start, b.start) < least(a.end, b.end);
}

/** The pieces of `whole` that none of `taken` covers, lowest first. */
export function uncovered(whole: Range, taken: readonly Range[]): Range[] {
  const pieces: Range[] = [];
  let start = whole.start;
  for (const range of taken
    .filter((range) => overlap(range, whole))
    .sort((a, b) => Number(a.start - b.start))) {
    if (start < range.start) pieces.push({ start, end: range.start });
    start = greatest(start, range.end);
  }
  return start < whole.end ? [...pieces, { start, end: whole.end }] : pieces;
}

/** Adds a range to others that are in order and do not touch, and keeps them so. */
export function joined(ranges: readonly Range[], range: Range): Range[] {
  const touching = ranges.filter(({ start, end }) => start <= range.end && range.start <= end);
  const start = least(range.start, touching[0]?.start ?? range.start);
  const end = greatest(range.end, touching.at(-1)?.end ?? range.end);
  return [...ranges.filter((it) => it.end < start), { start, end }, ...ranges.filter((it) => it.start > end)];
}

export const covers = (points: readonly Range[], range: Range): boolean =>
  uncovered(range, points).length === 0;

/** How many points there are in ranges that do not overlap. */
export const total = (ranges: readonly Range[]): bigint =>
  ranges.reduce((sum, { start, end }) => sum + end - start, 0n);

/** The pieces of `whole`, lowest first, each of which lies wholly inside or outside every one of `ranges`. */
export function cutAtEdges(whole: Range, ranges: readonly Range[]): Range[] {
  const edges = new Set(ranges.flatMap(({ start, end }) => [start, end]));
  const inside = [...edges].filter((edge) => whole.start < edge && edge < whole.end);
  const ends = [...inside.sort((a, b) => Number(a - b)), whole.end];
  return ends.map((end, index) => ({ start: ends[index - 1] ?? whole.start, end }));
}
