// A payment's votes on a time axis, with its sway range.
//
// One validator with a wrong clock would squeeze all the rest into a line. So the axis is fitted to the middle of the
// votes and to the sway range, and votes far outside are piled at its ends.

import type { Network } from "@tallyline/sdk";
import { clock, duration, signed } from "./format.js";

export interface Timing {
  votes: { validator: number; timestamp: number }[];
  timestamp: number | null;
  min: number;
  max: number | null;
}

const [WIDTH, HEIGHT, MARGIN, TOP, BASE, DOT] = [800, 200, 56, 26, 172, 10];

/** The stretch of time to draw, and the vote that times are measured from. */
function fit({ votes, timestamp, min, max }: Timing) {
  const times = votes.map((vote) => vote.timestamp).sort((a, b) => a - b);
  const at = (fraction: number) => times[Math.floor(fraction * times.length)] ?? 0;
  const core = [at(0.25), at(0.75), ...(timestamp === null ? [] : [min, max ?? min])];
  const [low, high] = [Math.min(...core), Math.max(...core)];
  const reach = Math.max(2 * (high - low), 2000);
  const near = [low, high, ...times.filter((time) => time >= low - reach && time <= high + reach)];
  const [start, end] = [Math.min(...near), Math.max(...near)];
  const padding = Math.max((end - start) / 20, 100);
  return { start: start - padding, end: end + padding, origin: timestamp ?? at(0.5) };
}

/** Round offsets between `from` and `to`. */
function ticks(from: number, to: number): number[] {
  const power = 10 ** Math.floor(Math.log10((to - from) / 7));
  const step = power * ([1, 2, 5].find((factor) => (to - from) / (power * factor) <= 7) ?? 10);
  return Array.from({ length: 8 }, (_, index) => (Math.ceil(from / step) + index) * step || 0).filter(
    (tick) => tick <= to,
  );
}

export function Timeline({ network, timing }: { network: Network; timing: Timing }) {
  const { timestamp, min, max } = timing;
  const { start, end, origin } = fit(timing);
  const x = (time: number) =>
    MARGIN + (WIDTH - 2 * MARGIN) * Math.min(1, Math.max(0, (time - start) / (end - start)));
  const piles = new Map<number, number>();
  const dots = timing.votes.map((vote) => {
    const far = vote.timestamp < start ? MARGIN / 2 : vote.timestamp > end ? WIDTH - MARGIN / 2 : undefined;
    const column = far ?? DOT * Math.round(x(vote.timestamp) / DOT);
    const level = piles.get(column) ?? 0;
    piles.set(column, level + 1);
    return { ...vote, far, left: far ?? x(vote.timestamp), level };
  });
  const rise = Math.min(DOT + 1, (BASE - TOP - 14) / Math.max(...piles.values()));
  return (
    <figure>
      <svg class="timeline" viewBox={`0 0 ${WIDTH} ${HEIGHT}`} role="img" aria-label="Votes on a time axis">
        <rect
          class="sway"
          x={x(min)}
          width={Math.max(1, x(max ?? end) - x(min))}
          y={TOP}
          height={BASE - TOP}
        />
        <path class="axis" d={`M${MARGIN} ${BASE}H${WIDTH - MARGIN}`} />
        {ticks(start - origin, end - origin).map((tick) => (
          <g key={tick} transform={`translate(${x(origin + tick)} ${BASE})`}>
            <path class="axis" d="M0 0v5" />
            <text y="20">{signed(tick / 1000)}</text>
          </g>
        ))}
        {piles.has(MARGIN / 2) && (
          <text x={MARGIN / 2} y={BASE + 20}>
            earlier
          </text>
        )}
        {piles.has(WIDTH - MARGIN / 2) && (
          <text x={WIDTH - MARGIN / 2} y={BASE + 20}>
            later
          </text>
        )}
        {timestamp !== null && (
          <g class="median" transform={`translate(${x(timestamp)} 0)`}>
            <path d={`M0 ${TOP - 6}V${BASE}`} />
            <text y={TOP - 12}>confirmed {clock(timestamp)}</text>
          </g>
        )}
        {dots.map(({ validator, timestamp, far, left, level }) => (
          <circle key={validator} class={far ? "far" : ""} cx={left} cy={BASE - 8 - level * rise} r={DOT / 2}>
            <title>
              {network.keys.termsOf(validator).at(-1)?.holder.name}: {signed((timestamp - origin) / 1000)}
            </title>
          </circle>
        ))}
      </svg>
      <figcaption class="muted">
        {dots.length} votes. The band is the sway range, {min > 0 ? clock(min) : "unbounded"} to{" "}
        {max === null ? "unbounded" : `${clock(max)} (${duration((max - min) / 1000)})`}: every honest
        reader's timestamp lies in it.
      </figcaption>
    </figure>
  );
}
