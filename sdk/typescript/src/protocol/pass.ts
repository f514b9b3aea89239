// Passes, and applications for them (protocol §10, "Closed networks").

import { base64urlnopad } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { Account, parseAccount } from "./account.js";
import { type Decoded, decode, type Hex, hash, signature, struct, u16, u64, variants } from "./codec.js";
import type { Network } from "./network.js";
import { requestSecretOf } from "./request.js";
import { digest, SecretKey, signatureHolds } from "./signature.js";

const PREFIX = "tlpass.";
const MICROS_PER_MINUTE = 60_000_000n;
const MOST_REMOVALS = 998;
const VERSIONS_PER_REMOVAL = 16;

const Holder = variants({
  account: { account: Account, generation: u64 },
  bank: { bank: u16 },
  member: { linkKey: hash },
});
const Pass = struct({ holder: Holder, expiresAt: u64, signature });
export type Pass = Decoded<typeof Pass> & { text: string };

const Granted = struct({ network: hash, holder: Holder, expiresAt: u64 });
const Warranted = struct({ account: Account, key: hash });
const Applied = struct({ network: hash, account: Account, time: u64 });

/** What it takes to get an account's passes. It cannot spend. */
export interface Applicant {
  requestSecret: Hex;
  /** The signer's word that whoever has that secret may read the account's payments. */
  warrant: Hex;
}

/** Reads a pass, without checking it. White space is ignored. */
export function parsePass(pasted: string): Pass {
  const text = String(pasted).replace(/\s/g, "");
  try {
    ensure(text.startsWith(PREFIX), "malformed", "it has no prefix");
    return { ...decode(Pass, base64urlnopad.decode(text.slice(PREFIX.length))), text };
  } catch {
    throw new TallylineError("malformed", "that is not a whole pass");
  }
}

/** Whether a pass is this account's, and its bank has signed it. */
export function isPassOf(
  network: Network,
  account: Account,
  { holder, expiresAt, signature }: Pass,
): boolean {
  const signed = digest("tl/pass", Granted, { network: network.id, holder, expiresAt });
  const { bank } = parseAccount(account);
  return (
    holder.kind === "account" &&
    holder.account === account &&
    [network.bank(bank).key, ...network.keys.laterOfBank(bank)].some((key) =>
      signatureHolds(key, "tl/pass", signed, signature),
    )
  );
}

/** Whether a pass's signer knew of a removal that `network` lacks. The microseconds that it outlasts a whole minute count those, from 1. */
export function lacksARemoval(network: Network, { expiresAt }: Pass): boolean {
  const theirs = Number(expiresAt % MICROS_PER_MINUTE) - 1;
  const ours = network.amendments.reduce((sum, { amendment: { node, version, suspended } }) => {
    if (!node) return sum;
    const voidsPasses = suspended && (node.role === "archive" || node.role === "delivery");
    return sum + Math.floor(version / VERSIONS_PER_REMOVAL) + Number(voidsPasses);
  }, 0);
  return ours < theirs && theirs <= MOST_REMOVALS;
}

const keyOf = (requestSecret: Hex): SecretKey => new SecretKey(digest("tl/apply", hash, requestSecret));

export function applicantOf(account: Account, signer: SecretKey): Applicant {
  const requestSecret = requestSecretOf(signer);
  const key = keyOf(requestSecret).publicKey;
  return {
    requestSecret,
    warrant: signer.sign("tl/warrant", digest("tl/warrant", Warranted, { account, key })),
  };
}

/** Whether the key that the account began with gave this warrant. */
export function isOfTheFirstKey(account: Account, { requestSecret, warrant }: Applicant): boolean {
  const signed = digest("tl/warrant", Warranted, { account, key: keyOf(requestSecret).publicKey });
  return signatureHolds(parseAccount(account).key, "tl/warrant", signed, warrant);
}

/** What to post to the account's bank. */
export function application(
  network: Network,
  account: Account,
  { requestSecret, warrant }: Applicant,
  time: number,
): { key: Hex; warrant: Hex; time: number; signature: Hex } {
  const key = keyOf(requestSecret);
  const signed = digest("tl/apply", Applied, { network: network.id, account, time: BigInt(time) });
  return { key: key.publicKey, warrant, time, signature: key.sign("tl/apply", signed) };
}
