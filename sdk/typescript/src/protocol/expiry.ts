// An archive's signed statement that a payment request has expired unpaid (protocol §9). It takes a majority of the archives.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { ensure } from "../error.js";
import { Account } from "./account.js";
import { bytes, type Decoded, hash, list, signature, struct, u64 } from "./codec.js";
import { indexOf } from "./keyring.js";
import type { Network } from "./network.js";
import { type PaymentRequest, parseReference } from "./request.js";
import { digest, signatureHolds } from "./signature.js";
import { Seal, verifySeal } from "./vote.js";

const Expiry = struct({ payee: Account, amount: u64, reference: bytes, heads: list(Seal) });
const BoundExpiry = struct({ network: hash, expiry: Expiry });

export const SignedExpiry = struct({ expiry: Expiry, archive: hash, signature });
export type SignedExpiry = Decoded<typeof SignedExpiry>;

/** A brief statement quotes no heads, and also says that nothing has paid the request's label and amount. */
export const isBrief = ({ expiry }: Pick<SignedExpiry, "expiry">): boolean => expiry.heads.length === 0;

/** Checks a statement, and returns its archive's position in the network file. */
export function verifyExpiry(
  network: Network,
  request: PaymentRequest,
  { expiry, archive, signature }: SignedExpiry,
): number {
  const isAbout =
    expiry.payee === request.payee &&
    expiry.amount === request.amount &&
    equalBytes(expiry.reference, utf8ToBytes(request.reference)) &&
    parseReference(expiry.reference)?.expiresAt === request.expiresAt;
  ensure(isAbout, "other_request", "the statement is about another request");
  const index = network.archives.findIndex(({ link_key }) => link_key.toLowerCase() === archive);
  ensure(index >= 0, "unknown_archive", "the statement is by no archive of the network");
  const signed = digest("tl/expiry", BoundExpiry, { network: network.id, expiry });
  ensure(
    signatureHolds(archive, "tl/expiry", signed, signature),
    "forged",
    "the archive's signature does not hold",
  );
  const logs = new Set<number>();
  for (const { header } of expiry.heads) {
    network.validatorKey(header.validator);
    ensure(
      !logs.has(indexOf(header.validator)),
      "repeated_validator",
      `validator ${header.validator} is counted twice`,
    );
    ensure(
      header.timestamp > request.expiresAt,
      "early",
      "the statement has a log that ends before the expiry",
    );
    logs.add(indexOf(header.validator));
  }
  for (const head of expiry.heads) verifySeal(network, head);
  const { size } = network.quorum;
  ensure(
    logs.size >= size || isBrief({ expiry }),
    "too_few_votes",
    `${logs.size} logs are too few: ${size} are needed`,
  );
  return index;
}
