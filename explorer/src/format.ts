// Numbers and names, for people.

import {
  type Network,
  parseAccount,
  parseReference,
  payBackOf,
  showReference,
  type Terms,
} from "@tallyline/sdk";

export const count = (value: number | bigint) => value.toLocaleString("en").replace("-", "−");

/** With its thousands set apart, such as `−1,234.50 EUR`. */
export function money(network: Network, amount: bigint): string {
  const text = network
    .format(amount < 0n ? -amount : amount)
    .replace(/^\d+/, (whole) => count(BigInt(whole)));
  return amount < 0n ? `−${text}` : text;
}

/** Three significant figures at most, in the unit that suits. */
export function duration(ms: number): string {
  const units = [
    ["d", 86_400_000],
    ["h", 3_600_000],
    ["min", 60_000],
    ["s", 1000],
  ] as const;
  const [unit, size] = units.find(([, size]) => Math.abs(ms) >= size) ?? ["ms", 1];
  return `${count(Number((ms / size).toPrecision(3)))} ${unit}`;
}

export const signed = (ms: number) => (ms > 0 ? "+" : "") + duration(ms);

/** The time of day in UTC. A liar's timestamp may be beyond any calendar. */
export function clock(micros: number): string {
  return new Date(micros / 1000).toJSON()?.split("T")[1]?.slice(0, -1) ?? "far future";
}

/** The day and the second in UTC. */
export function date(micros: number): string {
  return new Date(micros / 1000).toJSON()?.slice(0, 19).replace("T", " ").concat(" UTC") ?? "the far future";
}

/** What an answer with a horizon may lack. */
export const incomplete = (horizon: number) => `incomplete: payments up to ${date(horizon)} may be missing`;

export const short = (hex: string) => `${hex.slice(0, 8)}…${hex.slice(-4)}`;

/** The start of an address is mostly its bank, so more of it is shown than of a hash. */
export const shortAddress = (address: string) => `${address.slice(0, 12)}…${address.slice(-6)}`;

export const words = (code: string) => code.replaceAll("_", " ");

export function bankOf(network: Network, account: string): string {
  const { bank } = parseAccount(account);
  return network.findBank(bank)?.name ?? `bank ${bank}`;
}

/** Whom a row's payment is between, and its amount. A cancel shows none, or anyone could make up income by paying himself. */
export function summary(network: Network, { payer, payee, amount }: Terms): [string, string] {
  if (payer === payee) return [`a cancel at ${bankOf(network, payer)}`, "no money"];
  return [`${bankOf(network, payer)} → ${bankOf(network, payee)}`, money(network, amount)];
}

const toHex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** A reference as text, with an escape for each hidden character, or in hex if it is binary. */
export function purpose({ reference }: Terms): string {
  const payBack = payBackOf({ reference });
  return payBack ? `claims to pay back ${short(payBack.original)}` : showReference(reference) || "–";
}

/** The same, but for a request's reference only the merchant's label. */
export function label(terms: Terms): string {
  const stem = parseReference(terms.reference)?.stem;
  return stem ? showReference(new TextEncoder().encode(stem)) : purpose(terms);
}

/** From a reference as text or in hex. */
export function referenceInHex(text: string): string {
  return text.match(/^0x((?:[0-9a-f]{2})+)$/i)?.[1]?.toLowerCase() ?? textInHex(text);
}

export const textInHex = (text: string): string => toHex(new TextEncoder().encode(text));
