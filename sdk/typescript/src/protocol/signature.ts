// Labelled hashes and signatures (protocol §2).

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { type Codec, encode, type Hex, hash } from "./codec.js";
import { parseId } from "./pasted.js";

export type Label =
  `tl/${"network" | "amendment" | "allowance" | "payment" | "leaf/pay" | "leaf/stamp" | "node" | "root" | "seal" | "vote"}`;

function labelled(label: Label, data: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(label.length), utf8ToBytes(label), data);
}

/** The hash of a value's encoding. */
export function digest<T>(label: Label, codec: Codec<T>, value: T): Hex {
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

  /**
   * Another signature of the same hash for each salt of 32 bytes. It is RFC 8032's signing, with the salt hashed into the nonce
   * between the secret prefix and the message, which the library does not offer. So the nonce is still secret, and no two
   * messages share one.
   */
  signSalted(label: Label, signed: Hex, salt: Hex): Hex {
    const { BASE, Fn } = ed25519.Point;
    const toScalar = (...parts: Uint8Array[]) => Fn.create(bytesToNumberLE(sha512(concatBytes(...parts))));
    const { prefix, scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(this.#seed);
    const message = labelled(label, hex.decode(signed));
    const nonce = toScalar(prefix, encode(hash, salt), message);
    const commitment = BASE.multiply(nonce).toBytes();
    const response = Fn.create(nonce + toScalar(commitment, pointBytes, message) * scalar);
    return hex.encode(concatBytes(commitment, Fn.toBytes(response)));
  }
}
