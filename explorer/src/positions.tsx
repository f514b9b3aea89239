// Each bank's net position, as bars on either side of zero.

import type { Network } from "@tallyline/sdk";
import { archive, usePolled } from "./archive.js";
import { incomplete, money } from "./format.js";

export function Positions({ network }: { network: Network }) {
  const { value, error } = usePolled(archive.positions, 1000);
  const banks = (value?.banks ?? []).map((bank) => ({ ...bank, net: BigInt(bank.net) }));
  banks.sort((a, b) => Number(b.net - a.net));
  const widest = banks.reduce((widest, { net }) => Math.max(widest, Math.abs(Number(net))), 1);
  return (
    <section class="card" aria-label="Net positions">
      <div class="heading">
        <h2>Net positions</h2>
        <span class="muted">{error ? "not current" : "received less paid"}</span>
      </div>
      {value?.horizon != null && <p class="muted">{incomplete(value.horizon)}</p>}
      <ul class="rows positions">
        {banks.map(({ bank, name, paid, received, net }) => (
          <li
            key={bank}
            title={`Received ${money(network, BigInt(received))}, paid ${money(network, BigInt(paid))}`}
          >
            <span>{name}</span>
            <span class="bar">
              <i
                class={net < 0n ? "owes" : "owed"}
                style={{ width: `${(50 * Math.abs(Number(net))) / widest}%` }}
              />
            </span>
            <span>
              {net > 0n && "+"}
              {money(network, net)}
            </span>
          </li>
        ))}
      </ul>
    </section>
  );
}
