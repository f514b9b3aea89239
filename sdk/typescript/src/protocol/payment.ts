// Accounts, allowances and payments (protocol §4).

import { bech32m, hex } from "@scure/base";
import { ensure } from "../error.js";
import { MAX_BANKS } from "./amendment.js";
import {
  bytes,
  type Decoded,
  fixed,
  type Hex,
  hash,
  limited,
  list,
  mapped,
  signature,
  struct,
  U64_MAX,
  u16,
  u64,
} from "./codec.js";
import type { Network } from "./network.js";
import { lowerCase, pastedCode } from "./pasted.js";
import { least, overlap, type Range } from "./range.js";
import { digest, isWeak, type SecretKey, signatureHolds } from "./signature.js";

/** A key at a bank, written as an address: `tl1…`. Each account has one spelling, so `===` compares them. */
export type Account = string;

export function accountOf(bank: number, key: Hex): Account {
  ensure(
    bank === (bank & 0xffff) && /^[0-9a-f]{64}$/.test(key),
    "malformed",
    "expected a bank's index and a key",
  );
  return bech32m.encode("tl", bech32m.toWords(Uint8Array.of(bank >> 8, bank & 0xff, ...hex.decode(key))));
}

/** Refuses an address with a typo as `mistyped`. Call it on what people type, to tell them at once. */
export function parseAccount(address: string): { bank: number; key: Hex } {
  const shape = "an address is 64 letters and digits, and starts with `tl1`";
  const account = typeof address === "string" ? lowerCase(pastedCode(address)) : "";
  ensure(account.length === 64 && account.startsWith("tl1"), "malformed", shape);
  const checked = bech32m.decodeUnsafe(account);
  ensure(
    checked,
    "mistyped",
    "the address is mistyped (its checksum is wrong), so ask its owner for it again",
  );
  const data = bech32m.fromWordsUnsafe(checked.words);
  ensure(data && checked.prefix === "tl", "malformed", shape);
  return { bank: new DataView(data.buffer, data.byteOffset).getUint16(0), key: hex.encode(data.subarray(2)) };
}

/** The one spelling of an address, however it was pasted. */
export function parseAddress(address: string): Account {
  const { bank, key } = parseAccount(address);
  return accountOf(bank, key);
}

const Account = mapped(
  struct({ bank: u16, key: hash }),
  ({ bank, key }) => accountOf(bank, key),
  parseAccount,
);

const Allowance = struct({ limit: u64, signature });
/** A bank's word that an account may spend up to `limit` in total. */
export type Allowance = Decoded<typeof Allowance>;

const Terms = struct({
  network: fixed(4),
  payer: Account,
  payee: Account,
  offset: u64,
  amount: u64,
  floor: u64,
  issuedAt: u64,
  reference: limited(bytes, ({ length }) => length <= 36, "a reference has at most 36 bytes"),
  allowance: Allowance,
});
/** What a payer signs. */
export type Terms = Decoded<typeof Terms>;

export const Payment = struct({ terms: Terms, signature });
/** Terms and the payer's signature. It may be invalid. */
export type Payment = Decoded<typeof Payment>;

/** A bundle's payments. */
export const Body = list(Payment);

const BoundTerms = struct({ network: hash, terms: Terms });
const BoundLimit = struct({ network: hash, account: Account, limit: u64 });

export function paymentId(network: Network, terms: Terms): Hex {
  return digest("tl/payment", BoundTerms, { network: network.id, terms });
}

export function signPayment(network: Network, key: SecretKey, terms: Terms): Payment {
  return { terms, signature: key.sign("tl/payment", paymentId(network, terms)) };
}

export function verifyAllowance(
  network: Network,
  account: Account,
  { limit, signature }: Allowance,
  key = network.bank(parseAccount(account).bank).key,
): void {
  const signed = digest("tl/allowance", BoundLimit, { network: network.id, account, limit });
  const holds = signatureHolds(key, "tl/allowance", signed, signature);
  ensure(holds, "forged_allowance", "the bank's signature on the allowance does not hold");
}

/** Checks every rule of validity, and returns the id. */
export function verifyPayment(network: Network, { terms, signature }: Payment): Hex {
  const id = paymentId(network, terms);
  ensure(terms.network === network.tag, "wrong_network", "the payment was made for another network");
  for (const { bank, key } of [terms.payer, terms.payee].map(parseAccount)) {
    ensure(bank < MAX_BANKS, "unknown_bank", `there can be no bank ${bank}`);
    ensure(!isWeak(key), "weak_key", "the payment names a key that anyone can sign for");
  }
  const end = terms.offset + terms.amount;
  ensure(terms.amount > 0n, "zero_amount", "the amount is zero");
  ensure(end <= U64_MAX, "overflow", "offset plus amount overflows");
  ensure(terms.floor <= terms.offset, "floor_above_offset", "the floor is above the offset");
  // A cancel moves no money, and may take the first point above the limit, so that an account with nothing can sign a keep.
  const ceiling = terms.allowance.limit + BigInt(isCancel(terms));
  ensure(end <= ceiling, "unfunded", "the payment reaches beyond its allowance");
  const signed = signatureHolds(parseAccount(terms.payer).key, "tl/payment", id, signature);
  ensure(signed, "forged_payment", "the payer's signature does not hold");
  // Validators check an added bank's signature, so that no verdict here depends on knowing its amendment.
  if (parseAccount(terms.payer).bank < network.banks.length)
    verifyAllowance(network, terms.payer, terms.allowance);
  return id;
}

export function rangeOf({ offset, amount }: Terms): Range {
  return { start: offset, end: least(offset + amount, U64_MAX) };
}

/** Whether both claim some of the same money. */
export function compete(a: Terms, b: Terms): boolean {
  return a.payer === b.payer && overlap(rangeOf(a), rangeOf(b));
}

/** A payment to oneself moves no money. It only takes a range away from its rivals. */
export function isCancel(terms: Terms): boolean {
  return terms.payer === terms.payee;
}
