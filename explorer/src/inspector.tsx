// One payment or proof. A verdict is shown only if the SDK reached it here, in the browser.

import {
  decode,
  diedOfDeadline,
  fromBase64,
  learnAmendments,
  type Network,
  Payment,
  parseAddress,
  parseId,
  payBackOf,
  TallylineError,
  type Verdict,
  verifyFate,
  verifyProof,
} from "@tallyline/sdk";
import { useCallback, useEffect, useState } from "preact/hooks";
import { archive, usePolled } from "./archive.js";
import { bankOf, date, money, purpose, shortAddress, words } from "./format.js";
import { Matches } from "./matches.js";
import { Timeline, type Timing } from "./timeline.js";

/** A proof to verify. */
type Offered = { name: string; read: () => Promise<Uint8Array | string> };

/** A payment to look up, or a proof. */
type Single = { id: string } | Offered;

/** A payment, some proofs, or an address or a reference whose payments are listed. */
export type Subject = { id: string } | { proofs: Offered[] } | { search: string };

/** No reference is this long, even in hex. */
const SHORTEST_PASTED_PROOF = 256;

/** What some pasted text names. */
export function subjectOf(text: string): Subject {
  const readings = [() => ({ id: parseId(text) }), () => ({ search: parseAddress(text) })];
  for (const reading of readings) {
    try {
      return reading();
    } catch {}
  }
  const reference = new URLSearchParams(text.replace(/\s/g, "").match(/tallyline:\w+(\?.*)/i)?.[1]).get(
    "reference",
  );
  if (reference) return { search: reference };
  if (text.length < SHORTEST_PASTED_PROOF) return { search: text.trim() };
  return { proofs: [{ name: "The pasted text", read: async () => text }] };
}

const MAX_FILE_BYTES = 4 << 20;

interface Finding {
  tone: "good" | "warn" | "bad";
  headline: string;
  detail: string;
  id?: string;
  payment?: Payment;
  /** The round that ended the payment, or else the highest with a vote. */
  round?: number;
  timing?: Timing;
  proof?: Uint8Array;
}

/** Follows what comes after the `#` in the URL, and files dropped anywhere on the page. */
export function useSubject(): [Subject | undefined, (subject: Subject) => void] {
  const [subject, setSubject] = useState<Subject>();
  const inspect = useCallback((subject: Subject) => {
    const text = "id" in subject ? subject.id : "search" in subject && subject.search;
    const hash = text ? `#${encodeURIComponent(text)}` : "";
    if (hash !== location.hash) history.pushState(null, "", hash || location.pathname);
    setSubject(subject);
  }, []);
  useEffect(() => {
    if (subject)
      document.querySelector(".inspector")?.scrollIntoView({ block: "nearest", behavior: "smooth" });
  }, [subject]);
  useEffect(() => {
    const follow = () => {
      const text = new URLSearchParams(`text=${location.hash.slice(1)}`).get("text");
      setSubject(text ? subjectOf(text) : undefined);
    };
    follow();
    window.onhashchange = follow;
    window.ondragover = (event) => event.preventDefault();
    window.ondrop = (event) => {
      event.preventDefault();
      offer(event.dataTransfer?.files, inspect);
    };
  }, [inspect]);
  return [subject, inspect];
}

function offer(files: FileList | null | undefined, inspect: (subject: Subject) => void) {
  const proofs = Array.from(files ?? [], (file) => ({
    name: file.name,
    read: async () => {
      if (file.size > MAX_FILE_BYTES) throw new Error("the file is larger than any proof");
      return new Uint8Array(await file.arrayBuffer());
    },
  }));
  if (proofs.length > 0) inspect({ proofs });
}

function proved(network: Network, verdict: Verdict): Finding {
  const { proof } = verdict;
  if (verdict.verdict === "convicted") {
    const isRetired = network.keys.termsOf(verdict.validator).length > (verdict.term ?? 0) + 1;
    const { holder = network.validators[verdict.validator]?.name } = verdict;
    const accused =
      holder === null
        ? `One of the holders of seat ${verdict.validator}`
        : `${isRetired ? "A retired key of " : ""}${holder}`;
    const headline = `${accused} broke the rules: ${words(verdict.offence)}`;
    return { tone: "bad", headline, detail: "Evidence verified in this browser.", proof };
  }
  if (verdict.verdict === "released") {
    const amount = money(
      network,
      verdict.points.reduce((sum, { start, end }) => sum + end - start, 0n),
    );
    const detail = `${amount} stays with ${shortAddress(verdict.account)}, and pays nobody. Release verified in this browser.`;
    return { tone: "warn", headline: "Released", detail, proof };
  }
  const { id, payment, round } = verdict;
  if (verdict.verdict === "dead") {
    const refused = verdict.rivals.length > 0 ? "Validators voted for a rival." : "Validators voted no.";
    const detail = `${diedOfDeadline(verdict) ? "It missed its deadline." : refused} Proof of death verified in this browser.`;
    return { tone: "warn", headline: "Never to be confirmed", detail, id, payment, round, proof };
  }
  const votes = verdict.votes.flatMap((time, validator) =>
    time === null ? [] : [{ validator, timestamp: Number(time) }],
  );
  const { min, max } = verdict.sway;
  const timing = {
    votes,
    timestamp: Number(verdict.timestamp),
    min: Number(min),
    max: max === null ? null : Number(max),
  };
  const detail = `Receipt verified in this browser: ${votes.length} signed votes.`;
  return { tone: "good", headline: "Final", detail, id, payment, round, timing, proof };
}

/** A proof is checked once. The archive's votes, which may be more than the receipt's, are asked for each time. */
async function lookUp(network: Network, id: string, last?: Finding): Promise<Finding> {
  const { status, votes } = await archive.votes(id);
  const timing = { ...status, votes };
  if (last?.proof) return { ...last, timing };
  if (status.payment === undefined) {
    const detail = "Its terms and its proof are shown only with the pass of its payer or its payee.";
    return { tone: "warn", headline: `The archive says: ${status.state}`, detail, id, timing };
  }
  if (status.state === "confirmed" || status.state === "dead") {
    const { proof } = await archive.proof(id, status.state === "dead" ? "death" : "receipt");
    return { ...proved(network, verifyFate(network, id, fromBase64(proof))), timing };
  }
  const headlines: Record<string, string> = {
    contested: "A cancel with no receipt",
    lapsed: "Lapsed in the upgrade",
  };
  const headline = headlines[status.state] ?? "Pending";
  const detail = `The archive holds ${votes.length} yeses and ${status.noes} noes. It takes ${network.quorum.size} of either in one round.`;
  return {
    tone: "warn",
    headline,
    detail,
    id,
    round: status.round,
    payment: decode(Payment, fromBase64(status.payment)),
    timing,
  };
}

async function examine(network: Network, subject: Single, last?: Finding): Promise<Finding> {
  try {
    if ("id" in subject) return await lookUp(network, subject.id, last);
    return last ?? proved(network, verifyProof(network, await subject.read()));
  } catch (error) {
    if (last?.proof) return last;
    const known = network.amendments;
    if (error instanceof TallylineError && error.code === "unknown_term")
      await learnAmendments(network, [""]);
    if (network.amendments !== known) return examine(network, subject);
    const detail = error instanceof Error ? error.message : String(error);
    const headline = "id" in subject ? "Not shown" : `${subject.name} proves nothing`;
    return { tone: error instanceof TallylineError && error.retry ? "warn" : "bad", headline, detail };
  }
}

export function Inspector({
  network,
  subject,
  inspect,
}: {
  network: Network;
  subject?: Subject;
  inspect: (subject: Subject) => void;
}) {
  const search = subject && "search" in subject && subject.search;
  const singles = !subject || "search" in subject ? [] : "proofs" in subject ? subject.proofs : [subject];
  const choose = (input: HTMLInputElement) => {
    offer(input.files, inspect);
    // A browser says nothing when the path that it holds is chosen again, though the file may have changed.
    input.value = "";
  };
  return (
    <section class="card inspector" aria-label="Payment">
      {singles.length === 0 && (
        <div class="heading">
          <h2>{search ? "Payments" : "Payment"}</h2>
          {search && <code class="muted id">{search}</code>}
        </div>
      )}
      {singles.map((single, index) => (
        <Examined key={index} network={network} subject={single} />
      ))}
      {search && <Matches key={search} network={network} search={search} />}
      <label class={`drop ${subject ? "" : "alone"}`}>
        <input type="file" multiple onChange={(event) => choose(event.currentTarget)} />
        <span>
          Drop a receipt, a proof of death or evidence anywhere, or <u>choose a file</u>. It stays in your
          browser.
        </span>
      </label>
    </section>
  );
}

function Examined({ network, subject }: { network: Network; subject: Single }) {
  type Examination = { subject: Single; finding: Finding };
  const ask = useCallback(
    async (last?: Examination) => ({ subject, finding: await examine(network, subject, last?.finding) }),
    [network, subject],
  );
  const { value } = usePolled<Examination>(ask, 1000);
  // The verdict on one file must never stand beside the name of the next.
  const finding = value?.subject === subject ? value.finding : undefined;
  return (
    <>
      <div class="heading">
        <h2>{"name" in subject ? subject.name : "Payment"}</h2>
        {finding?.id && <code class="muted id">{finding.id}</code>}
      </div>
      {finding ? <Report network={network} finding={finding} /> : <p class="muted">Checking…</p>}
    </>
  );
}

function Report({
  network,
  finding: { tone, headline, detail, payment, round, timing },
}: {
  network: Network;
  finding: Finding;
}) {
  const original = payment && payBackOf(payment.terms)?.original;
  const party = (name: string, account: string) => (
    <div>
      <dt>{name}</dt>
      <dd title={account}>
        {bankOf(network, account)}{" "}
        <a href={`#${account}`}>
          <code>{shortAddress(account)}</code>
        </a>
      </dd>
    </div>
  );
  return (
    <>
      <p role="alert" class={`verdict ${tone}`}>
        <strong>{headline}</strong> {detail}
      </p>
      {payment && (
        <dl class="terms">
          <div>
            <dt>Amount</dt>
            <dd>{money(network, payment.terms.amount)}</dd>
          </div>
          {party("From", payment.terms.payer)}
          {party(
            payment.terms.payer === payment.terms.payee ? "To itself (a cancel)" : "To",
            payment.terms.payee,
          )}
          <div>
            <dt>Reference</dt>
            <dd>
              {original ? <a href={`#${original}`}>{purpose(payment.terms)}</a> : purpose(payment.terms)}
            </dd>
          </div>
          <div>
            <dt>Issued</dt>
            <dd>{date(Number(payment.terms.issuedAt))}</dd>
          </div>
          <div>
            <dt>Deadline</dt>
            <dd>{payment.terms.format === 1 ? "none (format 1)" : date(Number(payment.terms.deadline))}</dd>
          </div>
          <div>
            <dt>Round</dt>
            <dd>{round ? `${round}, after a split vote` : "0"}</dd>
          </div>
        </dl>
      )}
      {timing && timing.votes.length > 0 && <Timeline network={network} timing={timing} />}
    </>
  );
}
