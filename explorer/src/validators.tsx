// One tile for each validator. Healthy tiles are quiet, so that among 150 the eye finds the few that are not.

import { fromBase64 } from "@tallyline/sdk";
import { useState } from "preact/hooks";
import { archive, type Status, type Validator } from "./archive.js";
import { clock, count, duration, signed, words } from "./format.js";
import type { Subject } from "./inspector.js";

/** A silence of several heartbeats. */
const SILENT_MS = 500;
/** Behind the median validator, one way. Twice this uses up half of a payment's second. */
const LATE_MS = 250;
const AWAY_MS = 3000;
/** A delay and a clock that is behind look alike. Beyond this, the clock is the likelier cause. */
const SKEWED_MS = 1000;
const RECENT_GAP_US = 60_000_000;

export const isAway = ({ connected, lag_ms }: Validator) => !connected || lag_ms === null || lag_ms > AWAY_MS;

export const isSlow = ({ lag_ms, skew_ms }: Validator) =>
  (lag_ms ?? 0) > SILENT_MS || (-(skew_ms ?? 0) > LATE_MS && -(skew_ms ?? 0) <= SKEWED_MS);

/** The worst first. Each has a mark as well as a colour. */
const CONDITIONS = [
  { name: "evidence", mark: "!", holds: (validator: Validator) => validator.evidence.length > 0 },
  { name: "away", mark: "×", holds: isAway },
  { name: "slow", mark: "◔", holds: isSlow },
  { name: "skewed", mark: "±", holds: ({ skew_ms }: Validator) => Math.abs(skew_ms ?? 0) > LATE_MS },
  { name: "healthy", mark: "", holds: () => true },
];

const MEASURES = {
  Lag: ({ lag_ms }: Validator) => (lag_ms === null ? "–" : duration(lag_ms)),
  Skew: ({ skew_ms }: Validator) => (skew_ms === null ? "–" : signed(skew_ms)),
  Gaps: ({ gap_count }: Validator) => count(gap_count),
};
type Measure = keyof typeof MEASURES;

const rank = (validator: Validator) => CONDITIONS.findIndex(({ holds }) => holds(validator));

export function Validators({ status, inspect }: { status: Status; inspect: (subject: Subject) => void }) {
  const [measure, setMeasure] = useState<Measure>("Lag");
  const [chosen, choose] = useState<number>();
  const { validators, now } = status;
  const shown = validators[chosen ?? -1] ?? validators.toSorted((a, b) => rank(a) - rank(b))[0];
  // Every log begins by declaring all earlier time a gap, which is no news.
  const hadGap = ({ gaps }: Validator) => gaps.some(({ from, to }) => from > 0 && now - to < RECENT_GAP_US);
  return (
    <section class="card validators" aria-label="Validators">
      <div class="heading">
        <h2>Validators</h2>
        <ul class="legend">
          {CONDITIONS.map(({ name, mark }, position) => (
            <li key={name}>
              <i class={`swatch ${name}`}>{mark}</i>
              {validators.filter((validator) => rank(validator) === position).length} {name}
            </li>
          )).reverse()}
          <li>
            <i class="swatch healthy gap" />
            {validators.filter(hadGap).length} recent gap
          </li>
        </ul>
        <div class="switch">
          {(Object.keys(MEASURES) as Measure[]).map((name) => (
            <button key={name} type="button" aria-pressed={name === measure} onClick={() => setMeasure(name)}>
              {name}
            </button>
          ))}
        </div>
      </div>
      <div class={`grid ${validators.length > 40 ? "" : "few"}`}>
        {validators.map((validator) => {
          const { index, name } = validator;
          const condition = CONDITIONS[rank(validator)];
          return (
            <button
              key={index}
              type="button"
              class={`tile ${condition?.name} ${hadGap(validator) ? "gap" : ""}`}
              aria-pressed={validator === shown}
              title={`${name}: ${condition?.name}`}
              onClick={() => choose(index)}
            >
              <b>
                {index} {condition?.mark}
              </b>
              <span>{MEASURES[measure](validator)}</span>
            </button>
          );
        })}
      </div>
      {shown && <Details validator={shown} inspect={inspect} />}
    </section>
  );
}

function Details({ validator, inspect }: { validator: Validator; inspect: (subject: Subject) => void }) {
  const { index, name, connected, next, head, whole_since, gaps, evidence } = validator;
  const examine = (kind: string) => async () => {
    const found = (await archive.evidence()).find((held) => held.validator === index && held.kind === kind);
    return fromBase64(found?.proof);
  };
  return (
    <aside>
      <h3>{name}</h3>
      <dl>
        <dt>Link</dt>
        <dd>{connected ? "connected" : "down"}</dd>
        <dt>Lag</dt>
        <dd>{MEASURES.Lag(validator)}</dd>
        <dt>Clock skew</dt>
        <dd>{MEASURES.Skew(validator)}</dd>
        <dt>Head</dt>
        <dd>{head > 0 ? clock(head) : "–"}</dd>
        <dt>Seals</dt>
        <dd>{count(next)}</dd>
        {whole_since !== null && (
          <>
            <dt>Not seen</dt>
            <dd>part of the log before {clock(whole_since)}, and any gaps in it</dd>
          </>
        )}
        <dt>Gaps</dt>
        <dd>
          {MEASURES.Gaps(validator)}
          {gaps.slice(-2).map(({ from, to }) => (
            <small key={to}>
              {from > 0 ? duration((to - from) / 1000) : "its start"} to {clock(to).slice(0, 8)}
            </small>
          ))}
        </dd>
        <dt>Evidence</dt>
        <dd>
          {evidence.length === 0 && "none"}
          {evidence.map((kind) => (
            <button
              key={kind}
              type="button"
              class="pill bad"
              aria-label={`Verify ${words(kind)}`}
              onClick={() => inspect({ proofs: [{ name: `${name}.evidence`, read: examine(kind) }] })}
            >
              {words(kind)} ›
            </button>
          ))}
        </dd>
      </dl>
    </aside>
  );
}
