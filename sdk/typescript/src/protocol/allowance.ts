// Allowances (protocol §4): a bank's word on how far an account's line is funded, and on who may spend it.

import { ensure } from "../error.js";
import { Account, parseAccount } from "./account.js";
import { type Decoded, type Hex, hash, optional, signature, struct, u16, u64 } from "./codec.js";
import type { Network } from "./network.js";
import { digest, signatureHolds } from "./signature.js";

const grant = { limit: u64, floor: u64, signer: optional(hash), generation: u64, term: u16 };

export const Allowance = struct({ ...grant, signature });
/** The account may spend up to `limit` in total. A `signer` of null is the account's own key. */
export type Allowance = Decoded<typeof Allowance>;

const BoundGrant = struct({ network: hash, account: Account, ...grant });
const BoundLimit = struct({ network: hash, account: Account, limit: u64 });

/** In format 1 a bank signed only the limit. */
export function verifyAllowance(
  network: Network,
  { payer: account, allowance, format }: { payer: Account; allowance: Allowance; format: 1 | 2 },
  key: Hex = network.bankKey(parseAccount(account).bank, allowance.term),
): void {
  const signed = digest("tl/allowance", format === 1 ? BoundLimit : BoundGrant, {
    ...allowance,
    network: network.id,
    account,
  });
  const holds = signatureHolds(key, "tl/allowance", signed, allowance.signature);
  ensure(holds, "forged_allowance", "the bank's signature on the allowance does not hold");
}
