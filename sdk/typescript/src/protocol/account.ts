// Accounts and their addresses (protocol §4).

import { bech32m, hex } from "@scure/base";
import { ensure } from "../error.js";
import { encode, type Hex, hash, mapped, struct, u16 } from "./codec.js";
import { lowerCase, pastedCode } from "./pasted.js";
import { Recent } from "./recent.js";

/** A key at a bank, written as an address: `tl1…`. Each account has one spelling, so `===` compares them. */
export type Account = string;

export function accountOf(bank: number, key: Hex): Account {
  ensure(
    bank === (bank & 0xffff) && /^[0-9a-f]{64}$/.test(key),
    "malformed",
    "expected a bank's index and a key",
  );
  return spell(bank, key);
}

/** Each account of a run is spelled and read several times. */
const REMEMBERED = 4096;
const spellings = new Recent<{ bank: number; account: Account }>(REMEMBERED);
const parts = new Recent<{ bank: number; key: Hex }>(REMEMBERED);
const parsed = (address: string) => parts.get(address) ?? parts.set(address, read(address));

/** What is spelled here need never be read. */
function spell(bank: number, key: Hex): Account {
  const known = spellings.get(key);
  if (known?.bank === bank) return known.account;
  const data = [bank >> 8, bank & 0xff, ...encode(hash, key)];
  const account = bech32m.encode("tl", bech32m.toWords(Uint8Array.from(data)));
  parts.set(account, { bank, key });
  return spellings.set(key, { bank, account }).account;
}

/** Refuses an address with a typo as `mistyped`. Call it on what people type, to tell them at once. */
export function parseAccount(address: string): { bank: number; key: Hex } {
  return { ...parsed(address) };
}

function read(address: string): { bank: number; key: Hex } {
  const shape = "an address is 64 letters and digits, and starts with `tl1`";
  const account = typeof address === "string" ? lowerCase(pastedCode(address)) : "";
  ensure(account.length === 64 && account.startsWith("tl1"), "malformed", shape);
  const checked = bech32m.decodeUnsafe(account);
  ensure(
    checked,
    "mistyped",
    "the address is mistyped (its checksum is wrong), so ask its owner for it again",
  );
  const data = bech32m.fromWordsUnsafe(checked.words);
  ensure(data && checked.prefix === "tl", "malformed", shape);
  return { bank: new DataView(data.buffer, data.byteOffset).getUint16(0), key: hex.encode(data.subarray(2)) };
}

/** The one spelling of an address, however it was pasted. */
export function parseAddress(address: string): Account {
  const { bank, key } = parseAccount(address);
  return accountOf(bank, key);
}

/** The account at the same bank whose key spells `text`. */
function spelling(text: string, account: Account): Account {
  return accountOf(parseAccount(account).bank, hex.encode(new TextEncoder().encode(text)).padEnd(64, "0"));
}

/** The account from which this account's bank pays deposits. */
export const treasuryOf = (account: Account): Account => spelling("tallyline treasury", account);

/** The account from which payments to this one go back. A treasury's come from its bank's second account. */
export const paysBackFrom = (account: Account): Account =>
  account === treasuryOf(account) ? spelling("tallyline orders", account) : account;

export const Account = mapped(struct({ bank: u16, key: hash }), ({ bank, key }) => spell(bank, key), parsed);
