// Amendments (protocol §3): a quorum of validators adds a bank, suspends it or resumes it.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { ensure } from "../error.js";
import {
  bool,
  bytes,
  constant,
  type Decoded,
  followedBy,
  type Hex,
  hash,
  list,
  optional,
  signature,
  struct,
  u16,
  u32,
  u64,
} from "./codec.js";
import { digest, isWeak, signatureHolds } from "./signature.js";

/** Every bank's index is below this. */
export const MAX_BANKS = 16_384;

/** What a bank is, from this version on. */
export interface Amendment {
  network: Hex;
  bank: number;
  version: number;
  suspended: boolean;
  key: Hex;
  name: string;
  http?: string | null;
}

export interface SignedAmendment {
  amendment: Amendment;
  signatures: { validator: number; term?: number; signature: Hex }[];
}

/** What an amendment is checked against. */
interface Signers {
  id: Hex;
  quorum: { size: number };
  validatorKey(index: number): Hex;
  findBank(index: number): { key: Hex } | undefined;
}

/** A subject from 65,536 on is a key or a seat, with a term and a number. None of those is in use yet. */
const Signed = followedBy(struct({ network: hash, bank: u32 }), ({ bank }) =>
  struct({
    change: bank < 65_536 ? constant<unknown>(null) : struct({ term: u16, from: u64 }),
    version: u64,
    suspended: bool,
    key: hash,
    name: bytes,
    http: optional(bytes),
  }),
);

/** As evidence carries it. */
export const Carried = struct({ amendment: Signed, signatures: list(struct({ validator: u32, signature })) });

export function fromCarried({ amendment, signatures }: Decoded<typeof Carried>): SignedAmendment {
  const text = (bytes: Uint8Array) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  const { version, name, http } = amendment;
  const texts = { name: text(name), http: http && text(http) };
  return { amendment: { ...amendment, version: Number(version), ...texts }, signatures };
}

const isHex = (text: unknown, bytes: number) =>
  typeof text === "string" && /^[0-9a-f]*$/.test(text) && text.length === 2 * bytes;
const isWithin = (value: number, least: number, end: number) =>
  Number.isInteger(value) && least <= value && value < end;
const isText = (text: unknown) => typeof text === "string" && utf8ToBytes(text).length <= 256;

/** Checks that a quorum has signed it, and returns its digest. */
export function verifyAmendment(network: Signers, signed: SignedAmendment): Hex {
  ensure(
    signed?.amendment && Array.isArray(signed.signatures),
    "malformed",
    "this is not a signed amendment",
  );
  const { amendment, signatures } = signed;
  const { bank, version, suspended, key, name, http = null } = amendment;
  ensure(amendment.network === network.id, "wrong_network", "the amendment is for another network");
  const isOtherSubject = ["bank_key", "validator_key", "seat"].some((subject) => subject in amendment);
  ensure(!isOtherSubject, "unsupported_subject", "this release takes only amendments about a bank");
  const shaped =
    isWithin(bank, 0, MAX_BANKS) &&
    isWithin(version, 1, 2 ** 32) &&
    typeof suspended === "boolean" &&
    isHex(key, 32);
  ensure(
    shaped && isText(name) && (http === null || isText(http)),
    "malformed",
    "the amendment is malformed",
  );
  ensure(!isWeak(key), "weak_key", "anyone can sign for the key that the amendment names");
  const sameKey = (network.findBank(bank)?.key ?? key) === key;
  ensure(sameKey, "another_key", `bank ${bank} has another key, and keeps it for ever`);

  const seen = new Set<number>();
  for (const consent of signatures) {
    const { validator, term = 0, signature } = consent ?? {};
    ensure(Number.isInteger(validator) && isHex(signature, 64), "malformed", "a signature is malformed");
    ensure(term === 0 && validator < 65_536, "unknown_validator", `validator ${validator} has no such key`);
    network.validatorKey(validator);
    ensure(
      !seen.has(validator),
      "repeated_validator",
      `the amendment has two signatures of validator ${validator}`,
    );
    seen.add(validator);
  }
  const texts = { name: utf8ToBytes(name), http: http === null ? null : utf8ToBytes(http) };
  const hashed = digest("tl/amendment", Signed, {
    ...amendment,
    version: BigInt(version),
    change: null,
    ...texts,
  });
  for (const { validator, signature } of signatures) {
    const holds = signatureHolds(network.validatorKey(validator), "tl/amendment", hashed, signature);
    ensure(holds, "bad_signature", `the signature of validator ${validator} on the amendment does not hold`);
  }
  const few = `the amendment has ${seen.size} validators' signatures, and needs ${network.quorum.size}`;
  ensure(seen.size >= network.quorum.size, "too_few_signatures", few);
  return hashed;
}
