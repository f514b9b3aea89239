// Labelled hashes and signatures (protocol §2).

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { TallylineError } from "../error.js";
import { type Codec, decode, encode, type Hex, hash, Output, signature as signatureBytes } from "./codec.js";
import { parseId } from "./pasted.js";
import { remembering } from "./recent.js";

export type Label =
  | `tl/${"amendment" | "allowance" | "payment" | "seal" | "vote" | "no" | "expiry" | "pass" | "warrant" | "apply"}`
  | `tl/${"network" | "terms" | "signature" | "run" | "nonce" | "leaf/pay" | "leaf/stamp" | "node" | "root" | "statement"}`;

function labelled<T>(
  label: Label,
  codec: Pick<Codec<T>, "write">,
  value: T,
  out = new Output(),
): Uint8Array<ArrayBuffer> {
  try {
    for (let at = -1; at < label.length; at++) out.push(at < 0 ? label.length : label.charCodeAt(at));
    codec.write(value, out);
    return out.take();
  } catch (error) {
    out.take();
    throw error;
  }
}

/** Making a hasher costs more than a short hash does, so one is used again and again. */
const [FRESH, hasher, hashed, toHash] = [sha256.create(), sha256.create(), new Uint8Array(32), new Output()];

/** The hash of a value's encoding. */
export function digest<T>(label: Label, codec: Pick<Codec<T>, "write">, value: T): Hex {
  const message = labelled(label, codec, value, toHash);
  FRESH._cloneInto(hasher).update(message).digestInto(hashed);
  return decode(hash, hashed);
}

const SMALL_ORDER = new Set([
  "0000000000000000000000000000000000000000000000000000000000000000",
  "0100000000000000000000000000000000000000000000000000000000000000",
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
  "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
]);

/** Whether anyone can sign for this key. */
export function isWeak(key: Hex): boolean {
  const top = (encode(hash, key)[31] as number) & 0x7f;
  return SMALL_ORDER.has(key.slice(0, 62) + top.toString(16).padStart(2, "0"));
}

/** A key, a label, a hash and a signature, with spaces between. */
type Claim = string;

/** This is the rule, ZIP 215. It takes some milliseconds of this thread. */
const holdsByRule = remembering(256, (claim: Claim) => {
  const { key, message, signature } = partsOf(claim);
  return ed25519.verify(signature, message, encode(hash, key), { zip215: true });
});
let holds = holdsByRule;

export function signatureHolds(key: Hex, label: Label, signed: Hex, signature: Hex): boolean {
  return !isWeak(key) && holds(`${key} ${label} ${signed} ${signature}`);
}

/**
 * Gives what `verify` gives, or throws what it throws, but has the platform check the signatures, which is ten times as quick.
 * `verify` may be run twice, at first on trust, so it must change nothing.
 *
 * What the platform accepts, ZIP 215 accepts too: its equation is the platform's, times eight. The reverse is not so, and
 * whatever the platform refuses is therefore judged by the rule itself.
 */
export async function quickly<T>(verify: () => T): Promise<T> {
  const claims = new Set<Claim>();
  let onTrust: { value: T } | undefined;
  try {
    onTrust = { value: judgedBy((claim) => claims.add(claim).size > 0, verify) };
  } catch (error) {
    // A false signature may come before this fault, and the second run finds which is first. If a key was unknown, that run may have it.
    if (error instanceof TallylineError) await error.members.learning;
  }
  const checked = await Promise.all(
    [...claims].map(async (claim) => ((await holdsOnPlatform(claim)) ? [claim] : [])),
  );
  const accepted = new Set(checked.flat());
  if (onTrust && accepted.size === claims.size) return onTrust.value;
  return judgedBy((claim) => accepted.has(claim) || holdsByRule(claim), verify);
}

function judgedBy<T>(judge: (claim: Claim) => boolean, verify: () => T): T {
  const before = holds;
  holds = judge;
  try {
    return verify();
  } finally {
    holds = before;
  }
}

function partsOf(claim: Claim) {
  const [key, label, signed, signature] = claim.split(" ") as [Hex, Label, Hex, Hex];
  return {
    key,
    message: labelled(label, hash, signed),
    signature: encode(signatureBytes, signature),
  };
}

const platformKey = remembering(1024, async (key: Hex) =>
  crypto.subtle.importKey("raw", encode(hash, key), "Ed25519", false, ["verify"]),
);

/**
 * Whether the platform accepts the signature. It is false where the platform has no Ed25519: in an old browser, or on a page that
 * is not served securely.
 */
async function holdsOnPlatform(claim: Claim): Promise<boolean> {
  try {
    const { key, message, signature } = partsOf(claim);
    // Not every platform refuses a scalar beyond the group's order, so one from 2²⁵² up is left to the rule.
    const isReduced = (signature[63] as number) < 0x10;
    return isReduced && (await crypto.subtle.verify("Ed25519", await platformKey(key), signature, message));
  } catch {
    return false;
  }
}

/** What comes before an Ed25519 seed in PKCS #8. */
const PKCS8 = "302e020100300506032b657004220420";

/** An Ed25519 key. Logging it or turning it into JSON shows only the public half. */
export class SecretKey {
  readonly #seed: Uint8Array;
  readonly publicKey: Hex;
  #onPlatform: Promise<CryptoKey> | undefined;

  constructor(seed: Hex) {
    this.#seed = hex.decode(parseId(seed));
    this.publicKey = hex.encode(ed25519.getPublicKey(this.#seed));
  }

  static generate(): SecretKey {
    return new SecretKey(hex.encode(randomBytes(32)));
  }

  /** The secret itself, for safe keeping. */
  seed(): Hex {
    return hex.encode(this.#seed);
  }

  sign(label: Label, signed: Hex): Hex {
    return hex.encode(ed25519.sign(labelled(label, hash, signed), this.#seed));
  }

  /** As `sign`, but the platform does the work if it can. */
  async signQuickly(label: Label, signed: Hex): Promise<Hex> {
    try {
      this.#onPlatform ??= crypto.subtle.importKey(
        "pkcs8",
        hex.decode(PKCS8 + this.seed()).slice(),
        "Ed25519",
        false,
        ["sign"],
      );
      const signature = await crypto.subtle.sign(
        "Ed25519",
        await this.#onPlatform,
        labelled(label, hash, signed),
      );
      return decode(signatureBytes, new Uint8Array(signature));
    } catch {
      return this.sign(label, signed);
    }
  }
}
