// The payments of an address, or with a reference or an order's label. The list is the archive's word; a payment is verified when it is opened.

import { decode, fromBase64, type Network, Payment, paymentId, refusesCursor, stemOf } from "@tallyline/sdk";
import { useCallback, useRef, useState } from "preact/hooks";
import { archive, type Page, usePolled } from "./archive.js";
import { date, incomplete, label, referenceInHex, short, summary, textInHex } from "./format.js";

const REFRESH_MS = 2000;

export function Matches({ network, search }: { network: Network; search: string }) {
  const address = search.toLowerCase();
  if (!/^tl1\w{34,}$/.test(address)) {
    // The payer's keyboard may store an accent in another way than the reader's.
    const spellings = new Set([search, search.normalize("NFC"), search.normalize("NFD")].map(referenceInHex));
    const sources = [...spellings].map(
      (reference) => (cursor: string) => archive.withReference(reference, cursor),
    );
    const stem = textInHex(stemOf(search.normalize("NFC")));
    return (
      <>
        <List
          title="For this order"
          network={network}
          sources={[(cursor) => archive.withLabel(stem, cursor)]}
        />
        <List title="With this reference" network={network} sources={sources} />
      </>
    );
  }
  return (
    <>
      <List
        title="Received"
        network={network}
        sources={[(cursor) => archive.history(address, "incoming", cursor)]}
      />
      <List
        title="Paid"
        network={network}
        sources={[(cursor) => archive.history(address, "outgoing", cursor)]}
      />
    </>
  );
}

type Source = (cursor: string) => Promise<Page>;

/** The first so many pages. */
async function readPages(source: Source, count: number): Promise<Page[]> {
  const pages = [await source("")];
  try {
    for (let next = pages[0]?.next; next && pages.length < count; next = pages.at(-1)?.next)
      pages.push(await source(next));
    return pages;
  } catch (error) {
    // The archive's journal has been replaced, and the new one may list them in another order.
    if (refusesCursor(error)) return [await source("")];
    throw error;
  }
}

function List({ title, network, sources }: { title: string; network: Network; sources: Source[] }) {
  const [count, setCount] = useState(1);
  const fixed = useRef(sources).current;
  // Only the first spelling is the reader's own. Another may be too long to be a reference.
  const ask = useCallback(
    () =>
      Promise.all(
        fixed.map((source, index) =>
          readPages(source, count).catch((error) =>
            index > 0 && refusesCursor(error) ? [] : Promise.reject(error),
          ),
        ),
      ),
    [fixed, count],
  );
  const { value, error } = usePolled<Page[][]>(ask, REFRESH_MS);
  const pages = value?.flat() ?? [];
  const rows = pages
    .flatMap(({ payments }) => payments)
    .map(({ state, payment }) => ({ state, payment: decode(Payment, fromBase64(payment)) }));
  const horizons = pages.flatMap(({ horizon }) => horizon ?? []);
  const doubts = [
    ...(horizons.length > 0 ? [incomplete(Math.max(...horizons))] : []),
    ...(pages.some(({ isPartial }) => isPartial) ? ["possibly incomplete: this archive may be behind"] : []),
  ];
  const remark = doubts.join("; ") || (value && rows.length === 0 && "nothing");
  return (
    <section class="matches" aria-label={title}>
      <div class="heading">
        <h2>{title}</h2>
        <span class="muted">{error?.message ?? remark}</span>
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
                {date(Number(terms.issuedAt))} · {parties}
                {terms.reference.length > 0 && ` · ${label(terms)}`}
                {state !== "confirmed" && ` · ${state}`}
              </span>
              <span>{amount}</span>
            </li>
          );
        })}
      </ul>
      {value?.some((pages) => pages.at(-1)?.next) && (
        <button type="button" onClick={() => setCount(count + 1)}>
          More
        </button>
      )}
    </section>
  );
}
