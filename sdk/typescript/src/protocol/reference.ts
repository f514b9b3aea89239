// References as people see them: how one is shown, and when two look the same.

import { isBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ensure } from "../error.js";
import type { Hex } from "./codec.js";

const STRICT_UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const INVISIBLE = /\p{Default_Ignorable_Code_Point}/gu;
/** What would hide or move the cursor. The joiners are spared, since Persian, Indic scripts and emoji are spelt with them. */
const HIDDEN = /(?!\u200c|\u200d|\ufe0f)[\p{Default_Ignorable_Code_Point}\p{Cc}\u2028\u2029]/gu;
const ESCAPES: Record<string, string> = { "\t": "\\t", "\n": "\\n", "\r": "\\r" };
/** Cyrillic and Greek capitals, dashes and quotation marks, and the ASCII characters that they are drawn like. */
const DRAWN_ALIKE = "АВЕКМНОРСТУХЅІЈΑΒΕΖΗΙΚΜΝΟΡΤΥΧ‐‒–—―−‘’“”";
const DRAWN_AS = `ABEKMHOPCTYXSIJABEZHIKMNOPTYX------''""`;

/** For each printable ASCII character, its capital in hex. */
const CAPITAL_DIGITS = Array.from({ length: 0x7f }, (_, byte) =>
  String.fromCharCode(byte).toUpperCase().charCodeAt(0).toString(16),
);

export function referenceBytes(reference: string | Uint8Array): Uint8Array {
  if (typeof reference === "string") return new TextEncoder().encode(reference);
  ensure(isBytes(reference), "malformed", 'a reference is a string, such as "17", or a Uint8Array');
  return Uint8Array.from(reference);
}

/** Its content, unless that is binary: not UTF-8, or with a control character that is not white space. */
export function referenceText(reference: Uint8Array): string | undefined {
  try {
    const text = STRICT_UTF8.decode(reference);
    return /(?!\p{White_Space})\p{Cc}/u.test(text) ? undefined : text;
  } catch {
    return undefined;
  }
}

/** A reference for a screen or a log. Text stays text, with an escape for each hidden character. Binary is shown in hex. */
export function showReference(reference: Uint8Array): string {
  const escaped = (it: string) => ESCAPES[it] ?? `\\u{${it.codePointAt(0)?.toString(16)}}`;
  return referenceText(reference)?.replace(HIDDEN, escaped) ?? `0x${hex.encode(reference)}`;
}

/**
 * The same for two references that a person could take for one another. They may differ in case, in white space, in invisible
 * characters, in how an accent is stored, in characters that are drawn alike, or in what a spreadsheet drops from the front of a
 * whole number. A binary one is only like itself.
 */
export function appearance(reference: Uint8Array): Hex {
  const mayBePadded = "+0".includes(String.fromCharCode(reference[0] ?? 0));
  if (!mayBePadded && reference.every((byte) => byte > 0x20 && byte < 0x7f))
    return reference.reduce((digits, byte) => digits + CAPITAL_DIGITS[byte], "");
  const text = referenceText(reference);
  if (text === undefined) return hex.encode(reference);
  const capitals = text.replace(INVISIBLE, "").normalize("NFKC").toUpperCase();
  const words = capitals.split(/\p{White_Space}/u).filter(Boolean);
  const plain = words.join(" ").replace(/\P{ASCII}/gu, (it) => DRAWN_AS[DRAWN_ALIKE.indexOf(it)] ?? it);
  return hex.encode(referenceBytes(plain.replace(/^\+?0*(?=\d+$)/, "")));
}
