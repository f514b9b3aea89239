// The four figures at the top.

import type { Network } from "@tallyline/sdk";
import type { ComponentChildren } from "preact";
import type { Status } from "./archive.js";
import { count, duration } from "./format.js";
import { isAway } from "./validators.js";

const SAMPLES = 60;

export interface Sample {
  rate: number;
  lagMs: number;
}

const lagMs = ({ now, past_perfect }: Status) =>
  past_perfect > 0 ? Math.max(0, now - past_perfect) / 1000 : 0;

export function sampled(samples: Sample[], status: Status): Sample[] {
  return [...samples, { rate: status.payments_per_second, lagMs: lagMs(status) }].slice(-SAMPLES);
}

export function Vitals({
  network,
  status,
  samples,
}: {
  network: Network;
  status: Status;
  samples: Sample[];
}) {
  const { validators, size } = network.quorum;
  const heard = status.validators.filter((validator) => !isAway(validator)).length;
  return (
    <div class="vitals">
      <Figure name="Payments a second" value={count(status.payments_per_second)}>
        <Sparkline values={samples.map(({ rate }) => rate)} />
      </Figure>
      <Figure name="Past-perfect lag" value={status.past_perfect > 0 ? duration(lagMs(status)) : "–"}>
        <Sparkline values={samples.map(({ lagMs }) => lagMs)} />
      </Figure>
      <Figure name="Validators heard" value={`${heard} of ${validators}`}>
        <div class={`meter ${heard >= size ? "good" : "bad"}`}>
          <i style={{ width: `${(100 * heard) / validators}%` }} />
          <b style={{ left: `${(100 * size) / validators}%` }} />
        </div>
        <p class="muted">{size} confirm a payment</p>
      </Figure>
      <Figure name="Confirmed" value={count(status.confirmed)}>
        <p class="muted">and {count(status.dead)} proved dead</p>
      </Figure>
    </div>
  );
}

function Figure({ name, value, children }: { name: string; value: string; children: ComponentChildren }) {
  return (
    <section class="card figure" aria-label={name}>
      <h2>{name}</h2>
      <strong>{value}</strong>
      {children}
    </section>
  );
}

/** The last half minute, on a scale from zero. */
function Sparkline({ values }: { values: number[] }) {
  const [top, first] = [Math.max(1, ...values), SAMPLES - values.length];
  const points = values.map((value, index) => `${first + index},${38 - (34 * value) / top}`).join(" ");
  return (
    <svg class="sparkline" viewBox={`0 0 ${SAMPLES - 1} 40`} preserveAspectRatio="none" aria-hidden="true">
      <polygon points={`${first},40 ${points} ${SAMPLES - 1},40`} />
      <polyline points={points} />
    </svg>
  );
}
