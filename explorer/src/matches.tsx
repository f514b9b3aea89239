// The payments of an address, or with a reference. The list is the archive's word; a payment is verified when it is opened.

import { decode, fromBase64, type Network, Payment, paymentId, TallylineError } from "@tallyline/sdk";
import { useEffect, useState } from "preact/hooks";
import { archive, type Page } from "./archive.js";
import { incomplete, purpose, referenceInHex, short, summary } from "./format.js";

export function Matches({ network, search }: { network: Network; search: string }) {
  const address = search.toLowerCase();
  if (!/^tl1\w{34,}$/.test(address)) {
    const ask = (cursor: string) => archive.withReference(referenceInHex(search), cursor);
    return <List title="With this reference" network={network} ask={ask} />;
  }
  return (
    <>
      <List
        title="Received"
        network={network}
        ask={(cursor) => archive.history(address, "incoming", cursor)}
      />
      <List title="Paid" network={network} ask={(cursor) => archive.history(address, "outgoing", cursor)} />
    </>
  );
}

interface ListProps {
  title: string;
  network: Network;
  ask: (cursor: string) => Promise<Page>;
}

function List({ title, network, ask }: ListProps) {
  const [rows, setRows] = useState<{ state: string; payment: Payment }[]>([]);
  /** `null` after the last page, and `undefined` while one is on its way. */
  const [next, setNext] = useState<string | null>();
  const [failure, setFailure] = useState("");
  const [horizon, setHorizon] = useState<number>();
  const read = async (cursor: string): Promise<void> => {
    setNext(undefined);
    try {
      const page = await ask(cursor);
      const more = page.payments.map(({ state, payment }) => ({
        state,
        payment: decode(Payment, fromBase64(payment)),
      }));
      setRows((rows) => [...rows, ...more]);
      setHorizon((last) => (page.horizon === null ? last : Math.max(last ?? 0, page.horizon)));
      setNext(page.next);
      setFailure("");
    } catch (error) {
      // The archive's journal has been replaced, and the new one may list them in another order.
      if (cursor && error instanceof TallylineError && error.members.status === 400) {
        setRows([]);
        setHorizon(undefined);
        return read("");
      }
      setNext(cursor);
      setFailure((error as Error).message);
    }
  };
  useEffect(() => void read(""), []);
  const isEmpty = next === null && rows.length === 0;
  const remark = horizon === undefined ? isEmpty && "nothing" : incomplete(horizon);
  return (
    <section class="matches" aria-label={title}>
      <div class="heading">
        <h2>{title}</h2>
        <span class="muted">{failure || remark}</span>
      </div>
      <ul class="rows">
        {rows.map(({ state, payment: { terms } }) => {
          const [id, [parties, amount]] = [paymentId(network, terms), summary(network, terms)];
          return (
            <li key={id}>
              <a href={`#${id}`}>
                <code>{short(id)}</code>
              </a>
              <span class="muted">
                {parties}
                {terms.reference.length > 0 && ` · ${purpose(terms)}`}
                {state !== "confirmed" && ` · ${state}`}
              </span>
              <span>{amount}</span>
            </li>
          );
        })}
      </ul>
      {typeof next === "string" && (
        <button type="button" onClick={() => read(next)}>
          {failure ? "Try again" : "More"}
        </button>
      )}
    </section>
  );
}
