// Parcels and pages (protocol §10): how receipts reach a till, with one list of votes for each bundle.

import { BatchPlace, Certificate, verifyBatch } from "./batch.js";
import { bool, bytes, type Decoded, decode, type Hex, hash, limited, list, mapped, struct } from "./codec.js";
import type { Network } from "./network.js";
import { Payment, paymentId } from "./payment.js";
import type { Paid } from "./proof.js";

/** The most ids on a page, and the most payments in a parcel. */
const MAX_PAYMENTS = 1024;
const MAX_CURSOR_BYTES = 256;
const fits = (items: unknown[]) => items.length <= MAX_PAYMENTS;

export const Certificates = limited(list(Certificate), fits, "a parcel has too many certificates");
export const Placed = struct({ payment: Payment, places: list(BatchPlace) });
/** A payment of a parcel, and where it sits in the parcel's bundles. */
export type Placed = Decoded<typeof Placed> & { id: Hex };

export const Parcel = struct({
  certificates: bytes,
  payments: limited(list(bytes), fits, "a parcel is too large"),
});
/** Encoded `Certificates`, and encoded `Placed` payments that are said to have a quorum in them. */
export type Parcel = Decoded<typeof Parcel>;

const cursor = mapped(
  limited(bytes, ({ length }) => length <= MAX_CURSOR_BYTES, "a cursor is too long"),
  (encoded) => new TextDecoder().decode(encoded),
  (text) => new TextEncoder().encode(text),
);

export const Page = struct({
  parcels: list(Parcel),
  ids: limited(list(hash), fits, "a page names too many payments"),
  cursor,
  more: bool,
  gap: bool,
});
export type Page = Decoded<typeof Page>;

/** A parcel's payments, unverified. */
export function openParcel(network: Network, { payments }: Parcel): Placed[] {
  return payments
    .map((encoded) => decode(Placed, encoded))
    .map(({ payment, places }) => ({ payment, places, id: paymentId(network, payment.terms) }));
}

/** Verifies some of a parcel's payments. */
export function verifyParcel(network: Network, { certificates }: Parcel, entries: Placed[]): Paid[] {
  const payments = new Map(entries.map(({ id, payment }) => [id, payment]));
  return verifyBatch(network, { certificates: decode(Certificates, certificates), entries }, payments);
}
