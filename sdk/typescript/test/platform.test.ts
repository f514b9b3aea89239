// The short cuts that make the SDK quick must change no byte and no verdict.

import { deepEqual, equal, notEqual, throws } from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { decode, encode, hash, leb128, u32, u64 } from "../src/protocol/codec.js";
import { libraries, platform } from "../src/protocol/platform.js";
import { quickly, SecretKey, signatureHolds } from "../src/protocol/signature.js";

const randomHash = () => randomBytes(32).toString("hex");

test("Node's own code gives what a browser's libraries give", () => {
  notEqual(platform, libraries);
  for (let length = 0; length < 200; length++) {
    const [bytes, seed] = [new Uint8Array(randomBytes(length + 3)).subarray(3), randomHash()];
    const [own, other] = [platform, libraries].map(({ sha256, base64, signer }) => ({
      hashes: [sha256(bytes), sha256(`Café ${"🥐".repeat(length)} \ud800`)],
      text: base64.encode(bytes),
      bytes: base64.decode(base64.encode(bytes)),
      signed: length % 20 === 0 && [signer(seed).publicKey, signer(seed).sign(bytes)],
    }));
    deepEqual(own, other);
  }
  for (const text of ["QQ", "QR==", "QQ==\n", "Q Q==", "-_-_", "QQ==QQ==", "é", 5, null])
    for (const { base64 } of [platform, libraries]) throws(() => base64.decode(text as string), String(text));
});

test("an integer has one encoding on both sides of 2⁵³, and hex has one spelling", () => {
  for (let bits = 0n; bits <= 64n; bits++)
    for (const value of [2n ** bits - 1n, 2n ** bits, 2n ** bits + 1n]) {
      const bytes = encode(leb128, value);
      if (value < 2n ** 64n) deepEqual([encode(u64, value), decode(u64, bytes)], [bytes, value]);
      else throws(() => decode(u64, bytes), { code: "malformed" });
      if (value < 2n ** 32n)
        deepEqual([encode(u32, Number(value)), decode(u32, bytes)], [bytes, Number(value)]);
      else throws(() => decode(u32, bytes), { code: "malformed" });
      const padded = Uint8Array.of(...bytes.map((byte) => byte | 0x80), 0);
      throws(() => decode(u64, padded), { code: "malformed" });
    }
  for (const last of ["A", "g", " ", "é", "\u0130", "\ud800", "", "00"])
    throws(() => encode(hash, "0".repeat(63) + last), { code: "malformed" });
});

test("a signature is checked once, and vouches for no other", async (t) => {
  const [key, other, signed] = [SecretKey.generate(), SecretKey.generate(), randomHash()];
  const [signature, { mock }] = [key.sign("tl/seal", signed), t.mock.method(crypto.subtle, "verify")];
  const check = () => quickly(() => signatureHolds(key.publicKey, "tl/seal", signed, signature));
  deepEqual([...(await Promise.all([check(), check()])), await check()], [true, true, true]);
  equal(mock.callCount(), 1);
  const forgeries = [
    () => signatureHolds(other.publicKey, "tl/seal", signed, signature),
    () => signatureHolds(key.publicKey, "tl/vote", signed, signature),
    () => signatureHolds(key.publicKey, "tl/seal", signed, other.sign("tl/seal", signed)),
  ];
  for (const claim of forgeries)
    deepEqual([await check(), await quickly(claim), claim()], [true, false, false]);
});
