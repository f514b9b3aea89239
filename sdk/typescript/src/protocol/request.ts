// Payment requests (protocol §9): what a till shows a payer, as a URI or its QR code. The network never sees one.

import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import encodeQR from "qr";
import { ensure } from "../error.js";
import { Account, parseAddress } from "./account.js";
import { bytes, encode, type Hex, hash, struct, U64_MAX, u32, u64 } from "./codec.js";
import type { Network } from "./network.js";
import { lowerCase, trimmed } from "./pasted.js";
import { isTransfer, MAX_REFERENCE_BYTES, type Terms } from "./payment.js";
import { platform } from "./platform.js";
import { greatest } from "./range.js";
import { digest, type SecretKey } from "./signature.js";

export interface PaymentRequest {
  payee: Account;
  /** In minor units. */
  amount: bigint;
  /** The text by which a payment names this request. It holds the order's label, the expiry, the lifetime and a nonce. */
  reference: string;
  /** Microseconds since the Unix epoch. A payer sets its deadline no later than this. */
  expiresAt: bigint;
}

/** What a request's reference says, but for its nonce. */
export interface RequestName {
  /** The order's label, or its hash if it is long. */
  stem: string;
  expiresAt: bigint;
  lifetimeS: number;
}

const { sha256 } = platform;

const NONCE_CHARACTERS = 20;
/** So many of them cover the amount. The rest do not, so a till recognises a wrong amount for a request that it has never held. */
const PRICED_CHARACTERS = 13;
const MAX_STEM_BYTES = 40;
const REFERENCE = /^(.+)\.(0|[1-9][0-9]*)\.([1-9][0-9]*)\.[a-z2-7]{20}$/s;

const [UTF8, UTF8_BYTES] = [new TextDecoder("utf-8", { ignoreBOM: true }), new TextEncoder()];
/** Whatever does not fit in here is too long for a stem. */
const STEM = new Uint8Array(MAX_STEM_BYTES);

const NonceInput = struct({
  secret: hash,
  payee: Account,
  amount: u64,
  stem: bytes,
  expiresAt: u64,
  lifetimeS: u32,
});

/** A letter for each of the first so many bytes of a hash. */
function letters(hashed: Hex, count: number): string {
  let text = "";
  for (const byte of encode(hash, hashed).subarray(0, count))
    text += "abcdefghijklmnopqrstuvwxyz234567"[byte % 32];
  return text;
}

/** What lets a terminal make and recognise the account's requests. It can spend nothing. */
export function requestSecretOf(key: SecretKey): Hex {
  return sha256(concatBytes(utf8ToBytes("\x0atl/request"), hexToBytes(key.seed())));
}

export function stemOf(label: string): string {
  ensure(/^[^\ufffd\p{Surrogate}]+$/u.test(label), "malformed", "a request's label is text, and not empty");
  const bytes = utf8ToBytes(label);
  return bytes.length <= MAX_STEM_BYTES ? label : letters(sha256(bytes), 32);
}

/** No payer can guess its nonce, and any terminal that has the secret makes the same one. */
export function makeRequest(secret: Hex, payee: Account, amount: bigint, name: RequestName): PaymentRequest {
  const { stem, expiresAt, lifetimeS } = name;
  const stemBytes = UTF8_BYTES.encode(stem);
  const hashed = (amount: bigint) =>
    letters(
      digest("tl/nonce", NonceInput, { secret, payee, amount, stem: stemBytes, expiresAt, lifetimeS }),
      NONCE_CHARACTERS,
    );
  const nonce = hashed(amount).slice(0, PRICED_CHARACTERS) + hashed(0n).slice(PRICED_CHARACTERS);
  return { payee, amount, reference: `${stem}.${expiresAt}.${lifetimeS}.${nonce}`, expiresAt };
}

/** What a reference says, if it has the shape of a request's. */
export function parseReference(reference: Uint8Array): RequestName | undefined {
  const text = UTF8.decode(reference);
  // A decoder puts U+FFFD in place of bytes that are not text.
  return text.includes("\ufffd") && !equalBytes(utf8ToBytes(text), reference) ? undefined : nameIn(text);
}

/** The same for a reference that is text. */
export function nameIn(reference: string): RequestName | undefined {
  const [, stem, expiry = "", lifetime = ""] = reference.match(REFERENCE) ?? [];
  if (!stem || UTF8_BYTES.encodeInto(stem, STEM).read < stem.length) return undefined;
  const name = { stem, expiresAt: BigInt(expiry), lifetimeS: Number(lifetime) };
  return name.expiresAt <= U64_MAX && name.lifetimeS < 2 ** 32 ? name : undefined;
}

/** What stood for a label in a request of format 1, whose reference was that, a dot and 13 letters. */
export function oldStemOf(label: string): string {
  const bytes = utf8ToBytes(label);
  return bytes.length <= 22 ? label : letters(sha256(bytes), 22);
}

/** The reference that a till of format 1 gave an order. */
export function oldReferenceOf(secret: Hex, amount: bigint, label: string): string {
  const start = hexToBytes(secret + amount.toString(16).padStart(16, "0"));
  return `${oldStemOf(label)}.${letters(sha256(concatBytes(start, utf8ToBytes(label))), 13)}`;
}

/** The stem of a reference that has that shape. */
export function parseOldStem(reference: Uint8Array): string | undefined {
  return UTF8.decode(reference).match(/^(.+)\.[a-z2-7]{13}$/s)?.[1];
}

/** Whether its shop may give the request up. The last three digits of its expiry say so. */
export function isRevocable({ expiresAt }: RequestName): boolean {
  return expiresAt % 1000n === 999n;
}

/** The reference of one of the two cancels by which a shop gives up a request. */
export function giveUpMark(step: "notice" | "decision", reference: string): Hex {
  return `${step === "notice" ? "fc00" : "fc01"}${sha256(reference)}`;
}

/** When the request's lifetime begins. */
export function opensAt({ expiresAt, lifetimeS }: RequestName): bigint {
  return greatest(0n, expiresAt - BigInt(lifetimeS) * 1_000_000n);
}

/** How a payment stands to the requests of whoever has a secret. No disk's age changes that. */
export type Fit = "right" | "wrong_dates" | "wrong_amount" | "unrelated";

export function fitOf(secret: Hex, payee: Account, terms: Terms): Fit {
  const name = isTransfer(terms) && terms.payee === payee ? parseReference(terms.reference) : undefined;
  if (!name) return "unrelated";
  const [expected, given] = [
    makeRequest(secret, payee, terms.amount, name).reference,
    UTF8.decode(terms.reference),
  ];
  const unpriced = (reference: string) => reference.slice(PRICED_CHARACTERS - NONCE_CHARACTERS);
  if (unpriced(expected) !== unpriced(given)) return "unrelated";
  return expected === given ? fitOfDates(name, terms) : "wrong_amount";
}

/** How a payment stands to a request whose very reference and amount it has. */
export function fitOfDates(name: RequestName, terms: Terms): Fit {
  const isInTime =
    opensAt(name) <= terms.issuedAt && greatest(terms.issuedAt, terms.deadline) <= name.expiresAt;
  return isInTime ? "right" : "wrong_dates";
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
    /^[^\ufffd]+$/.test(reference) && utf8ToBytes(reference).length <= MAX_REFERENCE_BYTES,
    "malformed",
    malformed("reference"),
  );
  const expiresAt = number("expires_at");
  const named = parseReference(utf8ToBytes(reference))?.expiresAt ?? expiresAt;
  ensure(named === expiresAt, "malformed", malformed("expires_at"));
  return { payee, amount, reference, expiresAt };
}

/** The QR code of a request's URI, as an SVG image. It is black on nothing, so put it on white. */
export function qrCode(uri: string): string {
  return encodeQR(uri, "svg", { border: 4 });
}
