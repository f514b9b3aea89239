// Text as people paste, scan and save it. `vectors/pasted.jsonl` holds every program to the same reading.

import { base64nopad, hex } from "@scure/base";
import { ensure } from "../error.js";
import type { Hex } from "./codec.js";

const BLANK = /[\p{White_Space}\p{Default_Ignorable_Code_Point}]/gu;
const VISIBLE = "[^\\p{White_Space}\\p{Default_Ignorable_Code_Point}]";
const FIRST_TO_LAST_VISIBLE = new RegExp(`${VISIBLE}(.*${VISIBLE})?`, "su");
/** What programs and mail put around a value. */
const BRACKETS = ['""', "''", "``", "<>", "“”"];

const withoutMargins = (text: string) => text.match(FIRST_TO_LAST_VISIBLE)?.[0] ?? "";

/** A value without the blanks and the one pair of quotation marks around it. */
export function trimmed(pasted: string): string {
  const text = withoutMargins(pasted);
  const isQuoted = text.length > 1 && BRACKETS.includes(`${text[0]}${text.at(-1)}`);
  return isQuoted ? withoutMargins(text.slice(1, -1)) : text;
}

/** A code, such as an address or an id, which may also have been wrapped over lines or written in groups. */
export const pastedCode = (text: string): string => trimmed(text).replace(BLANK, "");

/** An order's label without the blanks around it, and with its accents stored in one way. */
export const pastedLabel = (text: string): string => withoutMargins(text).normalize("NFC");

/** Only ASCII changes, since the lower case of some other letters is in ASCII. */
export const lowerCase = (text: string): string => text.replace(/[A-Z]+/g, (run) => run.toLowerCase());

/** The one spelling of an id, a key or any other 32 bytes in hex. */
export function parseId(text: string): Hex {
  const id = typeof text === "string" ? lowerCase(pastedCode(text)).replace(/^0x/, "") : "";
  ensure(/^[0-9a-f]{64}$/.test(id), "malformed", "an id or a key is 64 hex digits");
  return id;
}

/** The bytes of a proof that was saved as hex, as base64 or as the API's JSON answer. Anything else comes back as it is. */
export function proofBytes(saved: Uint8Array | string): Uint8Array {
  const bytes = typeof saved === "string" ? new TextEncoder().encode(saved) : saved;
  if (isProof(bytes)) return bytes;
  try {
    const text = trimmed(textOf(bytes));
    const answer = text.startsWith("{") ? JSON.parse(text) : {};
    const digits = pastedCode(answer.proof ?? answer.receipt ?? text);
    const decoded = /^[0-9a-f]*$/i.test(digits)
      ? hex.decode(digits.toLowerCase())
      : base64nopad.decode(
          digits
            .replace(/([^=])=+$/, "$1")
            .replaceAll("-", "+")
            .replaceAll("_", "/"),
        );
    return isProof(decoded) ? decoded : bytes;
  } catch {
    return bytes;
  }
}

const isProof = (bytes: Uint8Array) => String.fromCharCode(...bytes.subarray(0, 3)) === "TLY";

/** Some of Windows' programs save text as UTF-16, with a byte order mark. */
function textOf(file: Uint8Array): string {
  const encoding = { fffe: "utf-16le", feff: "utf-16be" }[hex.encode(file.subarray(0, 2))];
  return new TextDecoder(encoding, { fatal: true }).decode(file);
}
