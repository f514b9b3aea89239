// What each bank's customers have received from other banks and paid to them.
//
// An archive does not know which statements have been settled, so the difference would not say who owes whom, and is not shown.

import type { Network } from "@tallyline/sdk";
import { archive, usePolled } from "./archive.js";
import { incomplete, money } from "./format.js";

export function Turnover({ network }: { network: Network }) {
  const { value, error } = usePolled(archive.positions, 1000);
  return (
    <section class="card" aria-label="Turnover between banks">
      <div class="heading">
        <h2>Turnover between banks</h2>
        <span class="muted">{error ? "not current" : "ever, settled or not"}</span>
      </div>
      {value?.horizon != null && <p class="muted">{incomplete(value.horizon)}</p>}
      <ul class="rows turnover">
        {value?.banks.map(({ bank, name, paid, received }) => (
          <li key={bank}>
            <span>{name}</span>
            <span>{money(network, BigInt(received))} in</span>
            <span>{money(network, BigInt(paid))} out</span>
          </li>
        ))}
      </ul>
      <p class="muted">
        What a bank owes is in the next statement of <code>tallyline settle</code>.
      </p>
    </section>
  );
}
