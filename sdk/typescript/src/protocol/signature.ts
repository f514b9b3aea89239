// Labelled hashes and signatures (protocol §2).

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { type Codec, encode, type Hex, hash } from "./codec.js";
import { parseId } from "./pasted.js";

export type Label =
  | `tl/${"amendment" | "allowance" | "payment" | "seal" | "vote" | "no" | "expiry"}`
  | `tl/${"network" | "terms" | "signature" | "run" | "nonce" | "leaf/pay" | "leaf/stamp" | "node" | "root"}`;

function labelled(label: Label, data: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(label.length), utf8ToBytes(label), data);
}

/** The hash of a value's encoding. */
export function digest<T>(label: Label, codec: Pick<Codec<T>, "write">, value: T): Hex {
  return hex.encode(sha256(labelled(label, encode(codec, value))));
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
  const y = encode(hash, key).map((byte, index) => (index === 31 ? byte & 0x7f : byte));
  return SMALL_ORDER.has(hex.encode(y));
}

export function signatureHolds(key: Hex, label: Label, signed: Hex, signature: Hex): boolean {
  const message = labelled(label, hex.decode(signed));
  return !isWeak(key) && ed25519.verify(hex.decode(signature), message, hex.decode(key), { zip215: true });
}

/** An Ed25519 key. Logging it or turning it into JSON shows only the public half. */
export class SecretKey {
  readonly #seed: Uint8Array;
  readonly publicKey: Hex;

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
    return hex.encode(ed25519.sign(labelled(label, hex.decode(signed)), this.#seed));
  }
}
