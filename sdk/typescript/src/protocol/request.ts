// Payment requests (protocol §9): what a till shows a payer, as a URI or its QR code. The network never sees one.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import encodeQR from "qr";
import { ensure } from "../error.js";
import type { Quorum, Votes } from "./bounds.js";
import { U64_MAX } from "./codec.js";
import type { Network } from "./network.js";
import { lowerCase, trimmed } from "./pasted.js";
import { type Account, parseAddress } from "./payment.js";
import type { SecretKey } from "./signature.js";

export interface PaymentRequest {
  payee: Account;
  /** In minor units. */
  amount: bigint;
  /** Text of 1 to 36 bytes, by which a payment names this request. */
  reference: string;
  /** Microseconds since the Unix epoch. From then on a wallet refuses it, and the till pays back what still comes. */
  expiresAt: bigint;
}

/** How many unguessable characters end a request's reference. They are 65 bits. */
export const NONCE = 13;
/** The bytes that a reference has left for the label, beside those and a dot. */
const STEM = 22;

/** No payer can guess it, and a till that has lost a request makes the same one again. */
export function nonceFor(key: SecretKey, amount: bigint, label: string): Uint8Array {
  const secret = sha256(concatBytes(utf8ToBytes("\x0atl/request"), hexToBytes(key.seed())));
  const price = hexToBytes(BigInt.asUintN(64, amount).toString(16).padStart(16, "0"));
  return sha256(concatBytes(secret, price, utf8ToBytes(label))).subarray(0, NONCE);
}

/** The reference of a new request: the merchant's label, or its hash if it is long, then a dot and a nonce. */
export function referenceFor(label: string, nonce: Uint8Array): string {
  ensure(/^[^\ufffd\p{Surrogate}]+$/u.test(label), "malformed", "a request's label is text, and not empty");
  const letters = (bytes: Uint8Array) =>
    Array.from(bytes, (byte) => "abcdefghijklmnopqrstuvwxyz234567"[byte % 32]).join("");
  const bytes = utf8ToBytes(label);
  return `${bytes.length <= STEM ? label : letters(sha256(bytes).subarray(0, STEM))}.${letters(nonce)}`;
}

/** What comes before the dot of such a reference. */
export function stemOf(reference: string): string {
  return reference.slice(0, -NONCE - 1);
}

/** How a receipt's votes stand to a request's expiry. No payment has both a timely receipt and a late one. */
export function timeliness(
  quorum: Quorum,
  votes: Votes,
  expiresAt: bigint,
): "timely" | "straddling" | "late" {
  const before = votes.filter((vote) => vote !== null && vote < expiresAt).length;
  if (before >= quorum.size - quorum.byzantine) return "timely";
  return before > quorum.byzantine ? "straddling" : "late";
}

export function requestUri(
  network: Network,
  { payee, amount, reference, expiresAt }: PaymentRequest,
): string {
  const query = new URLSearchParams({
    amount: String(amount),
    currency: network.currency.code,
    reference,
    expires_at: String(expiresAt),
    network: network.tag,
  });
  return `tallyline:${payee}?${query}`;
}

/** Reads a request's URI, whether or not it has expired. Parameters that it does not know are ignored. */
export function parseRequest(network: Network, uri: string): PaymentRequest {
  const malformed = (part: string) =>
    `this is not a payment request: its ${part} is missing, repeated or malformed`;
  const unwrapped = trimmed(uri).replace(/[\t\n\r]/g, "");
  const [, address, rest] = unwrapped.match(/^tallyline:([^?]*)(\?.*)$/is) ?? [];
  ensure(address !== undefined, "malformed", malformed("scheme"));
  const query = new URLSearchParams(rest);
  const shouted = "the request was changed to capital letters, which alters its reference";
  ensure(!query.has("REFERENCE"), "case_changed", `${shouted}; turn off Caps Lock and scan it again`);
  const text = (name: string) => {
    const [value, repeat] = query.getAll(name);
    ensure(value !== undefined && repeat === undefined, "malformed", malformed(name));
    return value;
  };
  const number = (name: string) => {
    ensure(/^[0-9]+$/.test(text(name)) && BigInt(text(name)) <= U64_MAX, "malformed", malformed(name));
    return BigInt(text(name));
  };
  const payee = parseAddress(address);
  ensure(lowerCase(text("network")) === network.tag, "wrong_network", "the request is for another network");
  ensure(
    lowerCase(text("currency")) === lowerCase(network.currency.code),
    "wrong_currency",
    "the request is in another currency",
  );
  const [amount, reference] = [number("amount"), text("reference")];
  ensure(amount > 0n, "malformed", malformed("amount"));
  // A decoder puts U+FFFD in place of bytes that are not text.
  ensure(
    /^[^\ufffd]+$/.test(reference) && utf8ToBytes(reference).length <= 36,
    "malformed",
    malformed("reference"),
  );
  return { payee, amount, reference, expiresAt: number("expires_at") };
}

/** The QR code of a request's URI, as an SVG image. It is black on nothing, so put it on white. */
export function qrCode(uri: string): string {
  return encodeQR(uri, "svg", { border: 4 });
}
