// A few payments to click on, from the end of one validator's log.

import {
  Body,
  choiceAt,
  decode,
  fromBase64,
  LogRecord,
  type Network,
  paymentId,
  readVeils,
  type Terms,
} from "@tallyline/sdk";
import { useCallback, useRef } from "preact/hooks";
import { archive, type Status, usePolled } from "./archive.js";
import { clock, short, summary } from "./format.js";
import { isAway } from "./validators.js";

const SHOWN = 5;
/** Half a minute of an idle validator's heartbeats. */
const RECORDS = 300;

type Seen = Map<string, { issuedAt: bigint; terms?: Terms }>;

async function newest(network: Network, status: Status, last: Seen = new Map()): Promise<Seen> {
  const validator = status.validators.find((validator) => !isAway(validator));
  if (!validator) return last;
  const { records } = await archive.log(validator.index, Math.max(0, validator.next - RECORDS), RECORDS);
  const stamps = records
    .map((record) => decode(LogRecord, fromBase64(record)))
    .flatMap(({ stamps }) => stamps);
  const seen: Seen = new Map();
  for (const { bundle, ballot } of stamps.slice(-SHOWN).reverse()) {
    if (seen.size >= SHOWN) break;
    const body = fromBase64((await archive.bundle(bundle)).body);
    const payments = [...(readVeils(body) ?? decode(Body, body))];
    const voted = payments.filter((_, index) => choiceAt(ballot, index) === "yes");
    for (const it of voted.slice(0, SHOWN)) {
      if ("id" in it) seen.set(it.id, it);
      else seen.set(paymentId(network, it.terms), { issuedAt: it.terms.issuedAt, terms: it.terms });
    }
  }
  // One log may be a liar's. Of more voters than there can be liars, one is honest.
  for (const id of [...seen.keys()].filter((id) => !last.has(id))) {
    const { votes } = await archive.votes(id).catch(() => ({ votes: [] }));
    if (votes.length <= network.quorum.byzantine) seen.delete(id);
  }
  return new Map([...new Map([...seen, ...last])].slice(0, SHOWN));
}

export function Latest({ network, status }: { network: Network; status: Status }) {
  const current = useRef(status);
  current.current = status;
  const { value } = usePolled(
    useCallback((last?: Seen) => newest(network, current.current, last), [network]),
    3000,
  );
  return (
    <section class="card" aria-label="Lately stamped">
      <div class="heading">
        <h2>Lately stamped</h2>
        {!value?.size && <span class="muted">nothing yet</span>}
      </div>
      <ul class="rows">
        {[...(value ?? [])].map(([id, { issuedAt, terms }]) => (
          <li key={id}>
            <a href={`#${id}`}>
              <code>{short(id)}</code>
            </a>
            <span class="muted">
              {clock(Number(issuedAt)).split(".")[0]}
              {terms && ` · ${summary(network, terms)[0]}`}
            </span>
            <span>{terms && summary(network, terms)[1]}</span>
          </li>
        ))}
      </ul>
    </section>
  );
}
