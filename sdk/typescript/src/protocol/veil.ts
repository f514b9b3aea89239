// What a closed network shows a stranger in place of a bundle's body (protocol §10, "Closed networks").

import { ensure } from "../error.js";
import { decode, type Hex, hash, list, struct, u64 } from "./codec.js";
import { DatedHash } from "./payment.js";
import { digest } from "./signature.js";

const Veils = list(struct({ issuedAt: u64, terms: hash, signature: hash }));

/** The ids and dates of a body's payments, if it is veiled. */
export function readVeils(body: Uint8Array): { id: Hex; issuedAt: bigint }[] | undefined {
  if (body[0] !== 0 || body[1] !== 0) return undefined;
  const veils = decode(Veils, body.subarray(2));
  ensure(veils.length > 0, "malformed", "the body has no payments");
  return veils.map((veil) => ({ id: digest("tl/payment", DatedHash, veil), issuedAt: veil.issuedAt }));
}
