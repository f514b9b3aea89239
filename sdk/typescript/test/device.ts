// A wallet's decisions with no shell, and proofs to give them. Nothing here verifies, so the votes carry no signatures.

import {
  type Account,
  accountOf,
  type Bill,
  type Fate,
  type Network,
  type Paid,
  type Payment,
  paymentId,
  type Refund,
  SecretKey,
  type Terms,
} from "@tallyline/sdk";
import { countDeath } from "../src/protocol/death.js";
import { proofFile, type Settlement } from "../src/protocol/proof.js";
import type { Range } from "../src/protocol/range.js";
import type { Part } from "../src/protocol/receipt.js";
import { BillTask } from "../src/wallet/bills.js";
import { Ledger, type LedgerEntry } from "../src/wallet/ledger.js";
import { type Now, Payer } from "../src/wallet/payer.js";
import { RefundTask } from "../src/wallet/refunds.js";

const KEY = new SecretKey("01".repeat(32));
const ZEROS = "00".repeat(64);
export const ACCOUNT: Account = accountOf(0, KEY.publicKey);
export const OTHER: Account = accountOf(0, new SecretKey("02".repeat(32)).publicKey);
export const ALLOWANCE = { limit: 1000n, floor: 0n, signer: null, generation: 0n, term: 0, signature: ZEROS };

/** So many milliseconds into a test. */
export const at = (ms: number): Now => ({ time: 1_800_000_000_000_000n + BigInt(ms) * 1000n, steadyMs: ms });

export class Device {
  readonly ledger: Ledger;
  readonly payer: Payer;

  constructor(
    private readonly network: Network,
    readonly journal: LedgerEntry[] = [],
  ) {
    this.ledger = new Ledger(network);
    for (const entry of journal) this.ledger.apply(entry);
    this.payer = new Payer(network, KEY, ACCOUNT, this.ledger, (entry) => journal.push(entry));
    this.payer.allow(ALLOWANCE);
  }

  bill(bill: Partial<Bill> = {}, now = at(0), isHeld = false): BillTask {
    return new BillTask(this.ledger, ACCOUNT, { payee: OTHER, amount: 10n, ...bill }, now, isHeld);
  }

  refund(original: { id: string; terms: Terms }, refund: Refund): RefundTask {
    return new RefundTask(this.network, this.ledger, original, refund);
  }
}

/** A payment to the account. */
export const received = (name: string, amount: bigint, reference = "") => ({
  id: name.repeat(32),
  terms: { payer: OTHER, payee: ACCOUNT, amount, reference: new TextEncoder().encode(reference) } as Terms,
});

function parts(voters: number[], round: number, timestamp: bigint): Part[] {
  const ballot = { round, exclusions: new Uint8Array(), noes: new Uint8Array(), firstYes: [] };
  const votes = voters.map((validator) => ({
    validator,
    sequence: 0n,
    timestamp,
    ballot,
    proof: { kind: "signed", signature: ZEROS } as const,
  }));
  return [{ place: { signatureHash: ZEROS, path: { index: 0, count: 1, siblings: [] } }, votes }];
}

const quorumOf = ({ quorum }: Network) => Array.from({ length: quorum.size }, (_, validator) => validator);

export function receipt(network: Network, payment: Payment, round = 0): Paid {
  const [id, timestamp] = [paymentId(network, payment.terms), payment.terms.issuedAt];
  const proof = proofFile(network, {
    kind: "receipt",
    receipt: { payment, parts: parts(quorumOf(network), round, timestamp) },
  });
  return {
    verdict: "confirmed",
    id,
    payment,
    round,
    timestamp,
    sway: { min: 0n, max: null },
    votes: [],
    proof,
  };
}

/** By noes of this time. */
export function death(network: Network, payment: Payment, time = payment.terms.issuedAt): Fate {
  const death = { payment, rivals: [], noes: parts(quorumOf(network), 0, time) };
  return {
    ...countDeath(network, paymentId(network, payment.terms), death),
    proof: proofFile(network, { kind: "death", death }),
  };
}

export function release(
  network: Network,
  points: Range[],
  yeses: { payment: Payment; voters: number[] }[],
): Settlement {
  const voids = yeses.map(({ payment, voters }) => ({
    endorsement: { payment, parts: parts(voters, 0, 0n) },
    rivals: [],
    noes: parts(quorumOf(network), 1, 0n),
  }));
  return {
    verdict: "released",
    account: ACCOUNT,
    points,
    proof: proofFile(network, { kind: "release", voids }),
  };
}
