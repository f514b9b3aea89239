// Labelled hashes and signatures (protocol §2).

import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { TallylineError } from "../error.js";
import {
  type Codec,
  decode,
  encode,
  type Hex,
  hash,
  type Output,
  signature as signatureBytes,
  withWritten,
} from "./codec.js";
import { parseId } from "./pasted.js";
import { PKCS8, platform } from "./platform.js";
import { Recent, remembering } from "./recent.js";

export type Label =
  | `tl/${"amendment" | "allowance" | "payment" | "seal" | "vote" | "no" | "expiry" | "outage" | "pass" | "warrant" | "apply"}`
  | `tl/${"network" | "terms" | "signature" | "run" | "nonce" | "leaf/pay" | "leaf/stamp" | "node" | "root" | "statement"}`;

function writeLabelled<T>(label: Label, codec: Pick<Codec<T>, "write">, value: T, out: Output): void {
  const start = out.grow(1 + label.length);
  out.bytes[start] = label.length;
  for (let at = 0; at < label.length; at++) out.bytes[start + 1 + at] = label.charCodeAt(at);
  codec.write(value, out);
}

/** The hash of a value's encoding. */
export function digest<T>(label: Label, codec: Pick<Codec<T>, "write">, value: T): Hex {
  return withWritten((out) => writeLabelled(label, codec, value, out), platform.sha256);
}

/** What a signature is over. */
const messageOf = (label: Label, signed: Hex) =>
  encode<Hex>({ write: (value, out) => writeLabelled(label, hash, value, out) }, signed);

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
export const isWeak: (key: Hex) => boolean = remembering(1024, (key) => {
  const top = (encode(hash, key)[31] as number) & 0x7f;
  return SMALL_ORDER.has(key.slice(0, 62) + top.toString(16).padStart(2, "0"));
});

/** That a key has signed a hash, and what is known of that. */
class Claim {
  #holds: boolean | undefined;
  #asked: Promise<void> | undefined;

  constructor(
    readonly key: Hex,
    readonly label: Label,
    readonly signed: Hex,
    readonly signature: Hex,
  ) {}

  get name(): string {
    return `${this.key} ${this.label} ${this.signed} ${this.signature}`;
  }

  get isJudged(): boolean {
    return this.#holds !== undefined;
  }

  /** This is the rule, ZIP 215. Unless the platform has accepted the signature, it takes some milliseconds of this thread. */
  holds(): boolean {
    const { key, label, signed, signature } = this;
    this.#holds ??= ed25519.verify(
      encode(signatureBytes, signature),
      messageOf(label, signed),
      encode(hash, key),
      { zip215: true },
    );
    return this.#holds;
  }

  /**
   * What the platform accepts, ZIP 215 accepts too: its equation is the platform's, times eight. The reverse is not so, and whatever the
   * platform refuses is left to the rule. So is everything where it has no Ed25519: in an old browser, or on a page that is not served securely.
   */
  askPlatform(): Promise<void> {
    const ask = async () => {
      const [signature, key] = [encode(signatureBytes, this.signature), await platformKey(this.key)];
      // Not every platform refuses a scalar beyond the group's order, so one from 2²⁵² up is left to the rule.
      const isReduced = (signature[63] as number) < 0x10;
      if (
        isReduced &&
        (await crypto.subtle.verify("Ed25519", key, signature, messageOf(this.label, this.signed)))
      )
        this.#holds = true;
    };
    this.#asked ??= ask().catch(() => {});
    return this.#asked;
  }
}

const platformKey = remembering(1024, async (key: Hex) =>
  crypto.subtle.importKey("raw", encode(hash, key), "Ed25519", false, ["verify"]),
);

/** The latest claims, by their hashes. One seal has the votes on many bundles, and a busy till meets it again in each. */
export const claims = new Recent<Claim>(4096);
/** What is said of a claim that has yet to be judged. */
let judge = (claim: Claim) => claim.holds();

export function signatureHolds(key: Hex, label: Label, signed: Hex, signature: Hex): boolean {
  if (isWeak(key)) return false;
  let claim = claims.get(signed);
  if (claim?.signature !== signature || claim.key !== key || claim.label !== label)
    claim = claims.set(signed, new Claim(key, label, signed, signature));
  return claim.isJudged ? claim.holds() : judge(claim);
}

/**
 * Gives what `verify` gives, or throws what it throws, but has the platform check the signatures, which is ten times as quick.
 * `verify` may be run twice, at first on trust, so it must change nothing.
 */
export async function quickly<T>(verify: () => T): Promise<T> {
  const passed: Claim[] = [];
  let onTrust: { value: T } | undefined;
  try {
    onTrust = { value: judgedBy((claim) => passed.push(claim) > 0, verify) };
  } catch (error) {
    // A false signature may come before this fault, and the second run finds which is first. If a key was unknown, that run may have it.
    if (error instanceof TallylineError) await error.members.learning;
  }
  await Promise.all(passed.map((claim) => claim.askPlatform()));
  if (onTrust && passed.every((claim) => claim.holds())) return onTrust.value;
  // A large proof may have more claims than are remembered.
  const same = new Map(passed.map((claim) => [claim.name, claim]));
  return judgedBy((claim) => (same.get(claim.name) ?? claim).holds(), verify);
}

function judgedBy<T>(other: typeof judge, verify: () => T): T {
  const before = judge;
  judge = other;
  try {
    return verify();
  } finally {
    judge = before;
  }
}

/** An Ed25519 key. Logging it or turning it into JSON shows only the public half. */
export class SecretKey {
  readonly #seed: Hex;
  readonly #sign: (message: Uint8Array) => Hex;
  readonly publicKey: Hex;
  #onPlatform: Promise<CryptoKey> | undefined;

  constructor(seed: Hex) {
    this.#seed = parseId(seed);
    const { publicKey, sign } = platform.signer(this.#seed);
    [this.publicKey, this.#sign] = [publicKey, sign];
  }

  static generate(): SecretKey {
    return new SecretKey(hex.encode(randomBytes(32)));
  }

  /** The secret itself, for safe keeping. */
  seed(): Hex {
    return this.#seed;
  }

  sign(label: Label, signed: Hex): Hex {
    return this.#sign(messageOf(label, signed));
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
      const signature = await crypto.subtle.sign("Ed25519", await this.#onPlatform, messageOf(label, signed));
      return decode(signatureBytes, new Uint8Array(signature));
    } catch {
      return this.sign(label, signed);
    }
  }
}
