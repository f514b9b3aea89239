// What each bank's customers have received from other banks and paid to them.
//
// The difference says who owes whom only once what is settled has been taken off, so it is shown only beside statements.

import type { Network } from "@tallyline/sdk";
import { useState } from "preact/hooks";
import { archive, usePolled } from "./archive.js";
import { incomplete, money } from "./format.js";
import { remember, remembered, withStatements } from "./settled.js";

export function Turnover({ network }: { network: Network }) {
  const { value, error } = usePolled(archive.positions, 1000);
  const [settled, setSettled] = useState(() => remembered(network));
  const [refusal, setRefusal] = useState("");
  const choose = async (input: HTMLInputElement) => {
    const files = [...(input.files ?? [])];
    input.value = "";
    try {
      const sum = await withStatements(network, settled, files);
      remember(network, sum);
      setSettled(sum);
      setRefusal("");
    } catch (error) {
      setRefusal((error as Error).message);
    }
  };
  const title = settled ? `Positions since statement ${settled.number}` : "Turnover between banks";
  return (
    <section class="card" aria-label={title}>
      <div class="heading">
        <h2>{title}</h2>
        <span class="muted">{error ? "not current" : !settled && "ever, settled or not"}</span>
      </div>
      {value?.horizon != null && <p class="muted">{incomplete(value.horizon)}</p>}
      <ul class="rows turnover">
        {value?.banks.map(({ bank, name, paid, received, net }) => {
          const owed = BigInt(net) - BigInt(settled?.net[bank] ?? 0);
          const columns = settled
            ? [owed < 0n ? "owes" : "is owed", money(network, owed < 0n ? -owed : owed)]
            : [`${money(network, BigInt(received))} in`, `${money(network, BigInt(paid))} out`];
          return (
            <li key={bank}>
              <span>{name}</span> <span>{columns[0]}</span> <span>{columns[1]}</span>
            </li>
          );
        })}
      </ul>
      {settled && (
        <p class="muted">
          Nobody signs a statement. Check that the banks have agreed on this hash:{" "}
          <code style={{ overflowWrap: "anywhere" }}>{settled.hash}</code>
        </p>
      )}
      {refusal && <p role="alert">{refusal}</p>}
      <label class="drop statements">
        <input type="file" multiple accept=".json" onChange={(event) => choose(event.currentTarget)} />
        <span>
          <u>Choose {settled ? "newer" : "the"} statements</u> of <code>tallyline settle</code> to see what is
          owed since.
        </span>
      </label>
    </section>
  );
}
