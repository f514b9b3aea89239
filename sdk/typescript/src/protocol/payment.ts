// Payments (protocol §4).

import { ensure } from "../error.js";
import { Account, parseAccount } from "./account.js";
import { Allowance, verifyAllowance } from "./allowance.js";
import { MAX_BANKS } from "./amendment.js";
import {
  type Codec,
  type Decoded,
  fixed,
  type Hex,
  hash,
  mapped,
  optional,
  signature,
  struct,
  U64_MAX,
  u64,
} from "./codec.js";
import type { Network } from "./network.js";
import { least, type Range } from "./range.js";
import { digest, isWeak, type SecretKey, signatureHolds } from "./signature.js";

export const MAX_REFERENCE_BYTES = 90;
/** How many microseconds after `issuedAt` a deadline may be. */
export const MAX_LIFETIME = 3_600_000_000n;
/** Validators do not vote on a payment that is issued more than this many microseconds ahead of their clocks. */
export const MAX_ISSUED_AHEAD = 30_000_000n;
/** Format 2 adds this to the length of its reference. Format 1 had only shorter ones. */
const FORMAT_2_LENGTHS = 37;

const BeforeReference = struct({
  network: fixed(4),
  payer: Account,
  payee: Account,
  offset: u64,
  amount: u64,
  known: u64,
  issuedAt: u64,
});
const AfterReference = struct({
  deadline: u64,
  run: optional(fixed(16)),
  salt: fixed(16),
  allowance: Allowance,
});
/** An allowance with only the fields that format 1 had. */
export const PlainAllowance = mapped(
  struct({ limit: u64, signature }),
  (plain): Decoded<typeof Allowance> => ({ floor: 0n, signer: null, generation: 0n, term: 0, ...plain }),
  (allowance) => allowance,
);

/** What a payer signs. Format 1 is found only in old proofs. It has its floor in `known`, and no deadline, run or salt. */
export type Terms = Decoded<typeof BeforeReference> &
  Decoded<typeof AfterReference> & { format: 1 | 2; reference: Uint8Array };

export const Terms: Codec<Terms> = {
  write(terms, out) {
    const [base, most] =
      terms.format === 1 ? [0, FORMAT_2_LENGTHS - 1] : [FORMAT_2_LENGTHS, MAX_REFERENCE_BYTES];
    ensure(terms.reference.length <= most, "malformed", `a reference has at most ${most} bytes`);
    BeforeReference.write(terms, out);
    out.push(base + terms.reference.length);
    out.pushAll(terms.reference);
    if (terms.format === 1) PlainAllowance.write(terms.allowance, out);
    else AfterReference.write(terms, out);
  },
  read(input) {
    const [before, length] = [BeforeReference.read(input), input.byte()];
    ensure(
      length <= FORMAT_2_LENGTHS + MAX_REFERENCE_BYTES,
      "malformed",
      "the payment is of no known format",
    );
    const reference = new Uint8Array(
      input.take(length < FORMAT_2_LENGTHS ? length : length - FORMAT_2_LENGTHS),
    );
    if (length >= FORMAT_2_LENGTHS) {
      // Naming each field takes a tenth of the time of spreading them.
      const { network, payer, payee, offset, amount, known, issuedAt } = before;
      const { deadline, run, salt, allowance } = AfterReference.read(input);
      return {
        format: 2,
        network,
        payer,
        payee,
        offset,
        amount,
        known,
        issuedAt,
        reference,
        deadline,
        run,
        salt,
        allowance,
      };
    }
    const allowance = PlainAllowance.read(input);
    return {
      format: 1,
      ...before,
      reference,
      deadline: U64_MAX,
      run: null,
      salt: "00".repeat(16),
      allowance,
    };
  },
};

export const Payment = struct({ terms: Terms, signature });
/** Terms and the payer's signature. It may be invalid. */
export type Payment = Decoded<typeof Payment>;

const BoundTerms = struct({ network: hash, terms: Terms });
export const DatedHash = struct({ issuedAt: u64, terms: hash });

export function paymentId(network: Network, terms: Terms): Hex {
  const bound = { network: network.id, terms };
  if (terms.format === 1) return digest("tl/payment", BoundTerms, bound);
  return digest("tl/payment", DatedHash, {
    issuedAt: terms.issuedAt,
    terms: digest("tl/terms", BoundTerms, bound),
  });
}

export function signPayment(network: Network, key: SecretKey, terms: Terms): Payment {
  return { terms, signature: key.sign("tl/payment", paymentId(network, terms)) };
}

/** What stands for the payer's signature in a bundle's tree. */
export function signatureHash(payment: Payment): Hex {
  return payment.terms.format === 1
    ? payment.signature
    : digest("tl/signature", signature, payment.signature).padEnd(128, "0");
}

/** Checks every rule of validity, and returns the id. */
export function verifyPayment(network: Network, { terms, signature }: Payment): Hex {
  const [id, { offset, known, issuedAt, deadline, allowance }] = [paymentId(network, terms), terms];
  ensure(terms.network === network.tag, "wrong_network", "the payment was made for another network");
  const payer = verifyAccount(terms.payer);
  verifyAccount(terms.payee);
  const signer = allowance.signer ?? payer.key;
  ensure(!isWeak(signer), "weak_key", "the allowance names a key that anyone can sign for");
  const end = offset + terms.amount;
  ensure(terms.amount > 0n, "zero_amount", "the amount is zero");
  ensure(end <= U64_MAX, "overflow", "offset plus amount overflows");
  const floor = terms.format === 1 ? known : allowance.floor;
  ensure(floor <= offset, "floor_above_offset", "the floor is above the offset");
  // A cancel moves no money, and may take the first point above the limit.
  ensure(
    end <= allowance.limit + BigInt(isCancel(terms)),
    "unfunded",
    "the payment reaches beyond its allowance",
  );
  if (terms.format === 2) {
    const knows = isCancel(terms) || (floor <= known && known <= offset);
    ensure(knows, "known_out_of_range", "`known` is not between the floor and the offset");
    const isDated = issuedAt <= deadline && deadline <= issuedAt + network.longestDeadline;
    ensure(
      isDated,
      "bad_deadline",
      "the deadline is before the payment's date, or further after it than the network allows",
    );
  }
  ensure(
    signatureHolds(signer, "tl/payment", id, signature),
    "forged_payment",
    "the payer's signature does not hold",
  );
  // Validators check a later key's signature, so that no verdict here depends on knowing its amendment.
  if (payer.bank < network.banks.length && allowance.term === 0) verifyAllowance(network, terms);
  return id;
}

/** Checks that an account can pay and be paid. */
export function verifyAccount(account: Account): { bank: number; key: Hex } {
  const { bank, key } = parseAccount(account);
  ensure(bank < MAX_BANKS, "unknown_bank", `there can be no bank ${bank}`);
  ensure(!isWeak(key), "weak_key", "the payment names a key that anyone can sign for");
  return { bank, key };
}

export function rangeOf({ offset, amount }: Terms): Range {
  return { start: offset, end: least(offset + amount, U64_MAX) };
}

/** A payment to oneself moves no money. It only takes a range away from its rivals. */
export function isCancel(terms: Terms): boolean {
  return terms.payer === terms.payee;
}

/** Whether it is a payment of today's format to another account. */
export function isTransfer(terms: Terms): boolean {
  return terms.format === 2 && !isCancel(terms);
}
