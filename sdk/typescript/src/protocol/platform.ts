// Hashing, signing and base64, by Node's own code where there is that, and by libraries elsewhere. Both give the same bytes.
//
// Node's is 5 to 30 times as quick, and needs no warming up. A browser's own cannot be called synchronously.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hex, base64 as strictBase64 } from "@scure/base";
import { decode, type Hex, hash } from "./codec.js";

interface Platform {
  /** Text is hashed as UTF-8. */
  sha256(message: Uint8Array | string): Hex;
  /** `decode` throws unless the text is just what `encode` gives. */
  base64: { encode(bytes: Uint8Array): string; decode(text: string): Uint8Array };
  signer(seed: Hex): { publicKey: Hex; sign(message: Uint8Array): Hex };
}

/** What comes before an Ed25519 seed in PKCS #8. */
export const PKCS8 = "302e020100300506032b657004220420";

const utf8 = new TextEncoder();
/** Making a hasher costs more than a short hash does, so one is used again and again. */
const [FRESH, hasher, hashed] = [sha256.create(), sha256.create(), new Uint8Array(32)];

export const libraries: Platform = {
  sha256(message) {
    FRESH._cloneInto(hasher)
      .update(typeof message === "string" ? utf8.encode(message) : message)
      .digestInto(hashed);
    return decode(hash, hashed);
  },
  base64: strictBase64,
  signer: (seed) => ({
    publicKey: hex.encode(ed25519.getPublicKey(hex.decode(seed))),
    sign: (message) => hex.encode(ed25519.sign(message, hex.decode(seed))),
  }),
};

const onNode = (crypto: typeof import("node:crypto")): Platform => ({
  sha256: (message) => crypto.hash("sha256", message),
  base64: {
    encode: ({ buffer, byteOffset, length }) => Buffer.from(buffer, byteOffset, length).toString("base64"),
    decode(text) {
      const bytes = Buffer.from(String(text), "base64");
      // Node skips whatever it cannot read.
      if (bytes.toString("base64") !== text) throw new Error("this is not base64");
      return new Uint8Array(bytes);
    },
  },
  signer(seed) {
    const key = crypto.createPrivateKey({
      key: Buffer.from(PKCS8 + seed, "hex"),
      format: "der",
      type: "pkcs8",
    });
    return {
      publicKey: Buffer.from(String(key.export({ format: "jwk" }).x), "base64url").toString("hex"),
      sign: (message) => crypto.sign(null, message, key).toString("hex"),
    };
  },
});

/** It is not imported, so that no bundler looks for it. */
const nodeCrypto = globalThis.process?.getBuiltinModule?.("node:crypto");
export const platform = nodeCrypto ? onNode(nodeCrypto) : libraries;
export const { base64 } = platform;
