// Evidence (protocol §8): things that one validator signed, and that no honest validator signs together.

import { ensure, TallylineError } from "../error.js";
import { parseAccount } from "./account.js";
import { verifyAllowance } from "./allowance.js";
import { Carried, fromCarried, verifyAmendment } from "./amendment.js";
import { firstYesAt } from "./ballot.js";
import { constant, type Decoded, fixed, followedBy, type Hex, hash, struct, variants } from "./codec.js";
import { indexOf, termOf } from "./keyring.js";
import { Path } from "./merkle.js";
import type { Network } from "./network.js";
import { Payment, paymentId, signatureHash, verifyPayment } from "./payment.js";
import { areRivals } from "./rivals.js";
import {
  bundleRoot,
  ensureChoice,
  LogRecord,
  Seal,
  sameStamp,
  Vote,
  verifyRecord,
  verifySeal,
  verifyVote,
} from "./vote.js";

const SealOrVote = variants({ seal: { seal: Seal }, vote: { bundle: hash, vote: Vote } });
/** In format 1 the place was always that of the payment's own signature. */
const PaymentVote = followedBy(struct({ payment: Payment }), ({ payment }) =>
  struct({
    signatureHash: payment.terms.format === 1 ? constant(payment.signature) : fixed(64),
    path: Path,
    vote: Vote,
  }),
);

export const Evidence = variants({
  fork: { first: SealOrVote, second: SealOrVote },
  broken_link: { first: Seal, second: Seal },
  time_reversed: { first: SealOrVote, second: SealOrVote },
  double_vote: { first: PaymentVote, second: PaymentVote },
  overlapping_votes: { first: PaymentVote, second: PaymentVote },
  invalid_vote: { only: PaymentVote },
  unlogged_vote: { record: LogRecord, bundle: hash, vote: Vote },
  forged_allowance: { only: PaymentVote, signed: Carried },
  yes_and_no: { yes: PaymentVote, no: PaymentVote },
  two_first_yeses: { first: PaymentVote, second: PaymentVote },
});
type Evidence = Decoded<typeof Evidence>;

/** The validator broke the rules. */
export interface Convicted {
  verdict: "convicted";
  validator: number;
  /** The oldest of its keys that it rests on, unless that is its first. The evidence shows nothing against a later one. */
  term?: number;
  /** Only once the seat has changed hands: the name of the operator who is to blame, or null if either of two holders may be. */
  holder?: string | null;
  offence: Evidence["kind"];
}

/** Who is shown to have signed what, and whether it would be an offence if they were all one validator. */
type Finding = [guilty: boolean, accused: { validator: number }, other?: { validator: number }];

export function verifyEvidence(network: Network, evidence: Evidence): Convicted {
  const [guilty, { validator }, other = { validator }] = examine(network, evidence);
  ensure(
    guilty && indexOf(other.validator) === indexOf(validator),
    "no_contradiction",
    "honest validators could have signed all of this",
  );
  const term = evidence.kind === "two_first_yeses" ? 0 : Math.min(termOf(validator), termOf(other.validator));
  const terms = network.keys.termsOf(indexOf(validator));
  const signer = terms[Math.max(termOf(validator), termOf(other.validator))]?.holder;
  // A newcomer repeats votes of later rounds from a table that it has inherited.
  const oldest = evidence.kind === "overlapping_votes" && evidence.first.vote.ballot.round > 0 ? 0 : term;
  const holder = signer && signer.since <= oldest ? signer.name : null;
  return {
    verdict: "convicted",
    validator: indexOf(validator),
    ...(term > 0 && { term }),
    ...(terms.at(-1)?.holder.since && { holder }),
    offence: evidence.kind,
  };
}

function examine(network: Network, evidence: Evidence): Finding {
  switch (evidence.kind) {
    case "fork": {
      const [a, b] = [verified(network, evidence.first), verified(network, evidence.second)];
      const otherSeal = a.sealHash !== null && b.sealHash !== null && a.sealHash !== b.sealHash;
      return [a.sequence === b.sequence && (a.timestamp !== b.timestamp || otherSeal), a, b];
    }
    case "broken_link": {
      const [a, b] = [evidence.first.header, evidence.second.header];
      const sealHash = verifySeal(network, evidence.first);
      verifySeal(network, evidence.second);
      return [a.sequence + 1n === b.sequence && b.previous !== sealHash, a, b];
    }
    case "time_reversed": {
      const [a, b] = [verified(network, evidence.first), verified(network, evidence.second)];
      return [a.sequence < b.sequence && a.timestamp > b.timestamp, a, b];
    }
    case "double_vote": {
      const [a, b] = [cast(network, evidence.first), cast(network, evidence.second)];
      const sameVote =
        sameStamp(a, b) && a.sequence === b.sequence && a.timestamp === b.timestamp && a.index === b.index;
      return [a.id === b.id && a.round === 0 && b.round === 0 && !sameVote, a, b];
    }
    case "overlapping_votes": {
      const [a, b] = [cast(network, evidence.first), cast(network, evidence.second)];
      return [a.id !== b.id && a.round === b.round && areRivals(a.terms, b.terms), a, b];
    }
    case "invalid_vote": {
      const { payment, signatureHash: asVoted } = evidence.only;
      return [
        asVoted === signatureHash(payment) && fails(() => verifyPayment(network, payment)),
        cast(network, evidence.only),
      ];
    }
    case "yes_and_no": {
      const [a, b] = [cast(network, evidence.yes), cast(network, evidence.no, "no")];
      return [a.id === b.id && a.round === b.round, a, b];
    }
    case "two_first_yeses": {
      const [a, b] = [cast(network, evidence.first), cast(network, evidence.second)];
      return [a.id === b.id && a.firstYes !== b.firstYes, a, b];
    }
    case "unlogged_vote": {
      const { record, bundle, vote } = evidence;
      verifyRecord(network, record);
      verifyVote(network, bundle, vote);
      const logged = record.stamps.some((stamp) => sameStamp(stamp, { bundle, ballot: vote.ballot }));
      return [
        vote.proof.kind !== "unlogged" && record.seal.header.sequence === vote.sequence && !logged,
        record.seal.header,
        vote,
      ];
    }
    case "forged_allowance": {
      const [vote, signed] = [cast(network, evidence.only), fromCarried(evidence.signed)];
      const [{ payer, allowance }, { bank, key }] = [vote.terms, signed.amendment];
      const givesKey = parseAccount(payer).bank === bank && !fails(() => verifyAmendment(network, signed));
      return [
        givesKey && allowance.term === 0 && fails(() => verifyAllowance(network, vote.terms, key)),
        vote,
      ];
    }
  }
}

function verified(network: Network, said: Decoded<typeof SealOrVote>) {
  const namesASeal = said.kind === "seal" || said.vote.proof.kind !== "unlogged";
  ensure(namesASeal, "no_contradiction", "a vote that is in no log contradicts no seal");
  const sealHash: Hex | null =
    said.kind === "seal" ? verifySeal(network, said.seal) : verifyVote(network, said.bundle, said.vote);
  return { ...(said.kind === "seal" ? said.seal.header : said.vote), sealHash };
}

function cast(
  network: Network,
  { payment, vote, ...place }: Decoded<typeof PaymentVote>,
  choice: "yes" | "no" = "yes",
) {
  const [id, { index }] = [paymentId(network, payment.terms), place.path];
  const bundle = bundleRoot(id, place);
  verifyVote(network, bundle, vote);
  ensureChoice(vote, index, choice);
  const firstYes = firstYesAt(vote.ballot, index) ?? vote.timestamp;
  return { ...vote, id, bundle, index, firstYes, round: vote.ballot.round, terms: payment.terms };
}

function fails(check: () => unknown): boolean {
  try {
    check();
    return false;
  } catch (error) {
    // A fault of our own must not convict anyone.
    if (error instanceof TallylineError) return true;
    throw error;
  }
}
